# During an upgrade, commands are confirmed without a replica

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`old_keepers_confirm_without_sync.py`. A restore undid the last `volume create`, as in the previous release.

## Cause

A keeper of 200f777 cannot say what it has synced, and counts as durable so that commands work during an upgrade.

## Fix

Such a keeper counts for the revision that its latest poll names. It polls one manager, so the managers ask each other, through etcd if a call fails. That revision is never
the latest in a busy cluster, so a round now finds the highest revision that a quorum has.

The keeper began to write that revision when its previous poll returned, normally a second earlier. More cannot be proven: no message of 200f777
depends on the success of that write, and where it waits for the write it gives up after a second. So a command can still be lost if a
quorum's state directories fail or stall, those nodes stop, and etcd is lost. Not counting old keepers would stop every command, including the
`node drain` of the upgrade itself. While a manager of 200f777 answers, its keepers count as before; it confirms commands without any replica itself.

## Test

`OldKeeperTest.CommandIsNotConfirmedBeforeTheyHaveFetchedIt` failed before the fix. `PollsOfAnyManagerConfirmACommand` checks progress.
`ManagerThatIsCutOffFromTheOthersConfirmsACommand` failed without the exchange through etcd. `CommandIsNotConfirmedWithoutASync` is an expected
failure. No manager can pass it together with the test of progress, since the keepers of both send the same messages.

## Removal

That fix and its tests were deleted with version 3 of the node protocol, which refuses such keepers, so the remaining case is gone too.
