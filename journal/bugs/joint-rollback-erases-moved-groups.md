# Storage nodes erased groups by a rolled-back map

Found by [the random test of lifts](../decisions/lift-by-merging.md), in 3 of 1,000 seeds. etcd and the storage nodes' state
directories returned to an earlier state together. The hosts reported that within a second, but the storage nodes had
already erased the groups that had moved to them since.

## Cause

A shard erased on its first map after a start. A restore also trusted its map although hosts had seen another branch.

## Fix

A shard that starts with groups that it no longer holds waits 5 s and reads the map again, which fails after a reported
rollback. After a discarded branch, a restore checks the map against the devices if every storage node is present.

## Test

`MovedGroupRollbackTest.RollbackOfEtcdAndTheReplicasErasesNoGroupThatMovedSince`.
The test fails without either part of the fix. It erases the drives' positions, as on drives of an earlier release.
`RefusalByTheDrivePositions*` keep them, stay refused for a minute, and verify the data after the lift. They found no bug.
