# A retained node that returned empty was never merged

**Found by.** An independent tester (a model) whose part was "the storage fixes". Script:
`empty_retained_node_never_merges`.

**Symptom.** In a group with an earlier accepted loss, health stayed `degraded` and a drain hung.

**Cause.** [Retention](full-group-drops-intact-replica.md) introduced this. A device with an older
`loss_version` refuses listings until its catch-up has adopted the new one, and a retained shard has no
catch-up.

**Fix.** Such a holder answers listings and repairs as an empty one.

**Test.** `AcceptedLossTest.RetainedNodeThatReturnsEmptyIsReleased`.
