# A restore prefers an undrain to a later drain

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`restore_undoes_repeated_drain.py`. It is a regression of [the undrain that its node confirms](bug-returning-keepers-hide-added-ones.md). No data is lost.

## Cause

After a rollback the node is still draining, so the drain writes nothing, and the restore sees only the undrain on the discarded branch. Also, a
repeated undrain needs a quorum, because it cannot tell whether the node had been removed.

## Status

Open; no fix was tried. A drain would have to write its record even without a change.

## Test

`UndrainedKeeperTest.DrainAfterTheRollbackRemains` and `RepeatedUndrainSucceeds` are expected failures.
