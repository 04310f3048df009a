# A block without an intact replica left health degraded

**Found by.** An independent tester (a model) whose part was "operator". Script:
`unreadable_block_is_only_degraded`.

**Symptom.** A guest got EIO while health was `degraded`, and the removal of a dead node could wait
indefinitely.

**Cause.** The managers did not know whether a bad block could be repaired, and kept every surplus
replica of such a group.

**Fix.** A replica reports the holders that its repairs have asked in vain. If that is all reachable
ones, health is `critical` and names the stopped holders. Those are
[retained](full-group-drops-intact-replica.md), and `node remove --accept-rollback-risk` removes
them.

**Test.** `DataRetentionTest.BlockWithoutIntactReplicaIsCriticalAndBlocksNoRemoval`.
