# A drain erased the only intact replica of a block

**Found by.** An independent tester (a model) whose part was "operator". Script:
`drain_discards_only_intact_replica`.

**Symptom.** 32 blocks were corrupt and unread on two replicas. After a drain of the third, or a
rebalance, up to 25 gave EIO.

**Cause.** The new replica copied a corrupt source. The planner dropped the surplus replica as soon as
one remaining replica had no *known* bad block, and that one had never read its blocks.

**Fix.** A holder leaves only on evidence (`HolderEvidence::is_dispensable`). One remaining replica must
have copied or read all of its blocks since the group got a surplus holder. It must have no bad block, or
have asked that holder for each in vain. A fresh copy is such a replica already, so an ordinary move
reads nothing more. Otherwise the in-sync replicas read the group, paced like the scrub.

**Rejected.** Waiting until no remaining replica has a bad block never ends if a block is lost
everywhere. Copying from the outgoing replica only moves the problem to that replica's bad blocks.

**Cost.** A move of a group with bad blocks, or onto a shard that still had old data of it, reads the
group on each replica before the surplus one is freed.

**Test.** `DataRetentionTest.DrainCopiesBlocksThatAreLatentlyCorruptOnBothOtherReplicas`.
