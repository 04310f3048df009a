# A running shard kept its first id after a restore

**Found by.** An independent tester (a model) whose part was "operator's tools". Script:
`restore_reassigns_shard_ids`.

**Symptom.** Two nodes that the restored map lacked never caught up, and a drain never ended, with health
`ok`.

**Cause.** The managers added them again in another order. Each shard kept its first id, and its cached
map kept the old entries.

**Fix.** A shard looks its id up again in each generation, ignoring entries of earlier ones. Until it is
listed, it has no replica and erases nothing.

**Test.** `DataRetentionTest.GroupsThatMovedAfterRestoredMapAreFound` exchanges the ids of running
shards.
