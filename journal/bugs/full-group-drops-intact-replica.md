# A full group dropped the replica with the only intact copy

**Found by.** An independent tester (a model) whose part was "handoff". Script:
`full_group_drops_intact_replica`.

**Symptom.** A stopped node had the only intact copy of a block. After three drains it returned and
erased it.

**Cause.** A group has at most six replicas, and `make_room_for_replica` removed an evicted one without
any guard.

**Fix.** A shard that leaves a group without [evidence](drain-discards-only-intact-replica.md) goes
into `retained_shard_ids`. It takes no replica position, keeps its data, and is a source for repairs
until the evidence exists.

**Test.** `DataRetentionTest.StoppedNodeKeepsOnlyIntactCopyThroughRepeatedDrains`.
