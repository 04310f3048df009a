# Removing a hidden record blocked a lift

Seed 7 of `LiftKeepsTheDataAndTheCommandsOfBothHistories` left a volume refused for good, although its former records had returned.

A refusing restore had replayed the deletion of a volume that once had an image, which leaves a hidden record. The managers later removed that
record by themselves, and the removal wrote `refusal/deletion`. After etcd and the replicas were lost again, the next restore took it for a command that
might have deleted any volume, so the first refusal waited for the second.

Only the transaction that hides or removes a live volume now counts as a deletion. That transaction is marked if it ran in the unproven
generation, and otherwise belongs to the former history.

The first guess was that the managers' rebuild of the group table on the old etcd made the former plan unproven. Printing the plans showed that it was proven.
