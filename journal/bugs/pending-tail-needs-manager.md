# Reads of a pending tail hung without a manager

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`pending_tail_needs_manager.py`. No release had this bug.

## Cause

Only a change of the volume's record made the tail's blocks visible.

## Fix

They are also visible once the tail is trimmed, which both copies of the open fragment record without a manager.

That left a wait for the whole backlog's destage. A second copy that etcd does not list is unknown to the next holder,
which could drop a tail that was read. But etcd does list the open fragment. So while no manager answers, the owner
appends the tail's current blocks to it, as a reader of a replicated register writes back what it has read.

| Hazard | Rule |
|---|---|
| The append replaces a guest's newer write | It is skipped if the index or the commit queue has a later record for its blocks |
| It is sent again after another holder has dropped the tail and served the older contents | It is removed from the queue when its fragment ends |
| A record of a migration's destination prevents the volume's return | None is appended while it can return |

Copying the tail to the open fragment's hosts under its own epoch was the alternative. Every later seal would have had
to carry that knowledge along, including those of an earlier release.

## Tests and cost

`SlowTailCopyTest.*WithoutManagers*`. A volume with a pending tail reads its record once a second, and may log up to
4.5 MiB twice. With a full dirty budget, or on a migration's destination, the reads still wait for destage or a manager.
