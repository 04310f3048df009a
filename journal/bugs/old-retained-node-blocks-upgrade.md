# A retained node of the previous release blocked a rolling upgrade

**Found by.** An independent tester (a model) whose part was "the storage fixes". Script:
`old_retained_node_blocks_upgrade`.

**Symptom.** Health stayed `degraded`, so an upgrade that waits for `ok` never reached that node.

**Cause.** [Retention](full-group-drops-intact-replica.md) introduced this. An old shard without a
replica erases the group and refuses listings, so it could never be merged. The author had judged the
case too rare.

**Fix.** Shards report `keeps_retained_groups`, and the planner releases one that does not.

**Test.** `ReplicaPlannerTest.UnmergedShardIsRetainedOnlyIfItKeepsTheGroup`.
