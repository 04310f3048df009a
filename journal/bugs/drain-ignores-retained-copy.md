# A drain called a stopped node empty although it was retained

**Found by.** An independent tester (a model) whose part was "the storage fixes". Script:
`drain_ignores_retained_copy`.

**Symptom.** A stopped node had the only intact copy of a block. `node drain` said that it could be
switched off, and a plain `node remove` succeeded.

**Cause.** [Retention](full-group-drops-intact-replica.md) introduced this: a drain counted only
running retained shards, so that a dead node could be removed.

**Fix.** Both commands wait for a stopped node that is retained in a group with bad blocks, and say why.
`node remove --accept-rollback-risk` overrides that.

**Test.** `test_stopped_node_with_only_intact_copy_is_removed_only_with_accepted_risk`.
