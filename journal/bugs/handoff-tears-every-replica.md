# After a lease handoff, a power loss could make a block bad on every replica

**Found by.** An independent tester (a model). Script: `handoff_tears_every_replica`.

**Symptom.** With both logs lost too, `volume salvage` listed 16 to 64 KiB as unreadable.

**Cause.** The [protecting replica](torn-block-on-every-replica.md) is down but not yet evicted, and misses version 2. A new
lease holder does not wait for that write, and the power loss tears the other replicas while they store version 3. Catch-up
then replaces the intact version 1 by the bad version 2.

**Fix.** Every replica protects a write that replaces blocks from the last batch of an earlier epoch. A holder has one batch
in flight, so a later batch of that epoch in any of the shard's records shows that a batch has ended.

**Rejected.** Catch-up cannot keep version 1, because it cannot tell that version 2 was never acknowledged. Protecting all
blocks of earlier epochs would write six copies of each first overwrite after every move.

**Cost.** Six copies instead of four for the blocks of one batch on each shard, and at most about 6 MiB of memory for each shard.

**Tests.** `TornBlockTest.PowerLossAfterHandoffLeavesEveryBlockReadable`, which was an expected failure, and
`HandoffAddsNoCopiesOfCompletedBatches`. The script no longer exists, so it was not rerun.
