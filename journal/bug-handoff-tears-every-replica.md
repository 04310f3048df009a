# After a lease handoff, a power loss can still make a block bad on every replica (open)

**Found by.** An independent tester (a model). Script: `handoff_tears_every_replica`.

**Symptom.** With both logs lost too, `volume salvage` listed 16 to 64 KiB as unreadable.

**Cause.** The [protecting replica](bug-torn-block-on-every-replica.md) is down but not yet evicted, and misses version 2. A new
lease holder does not wait for that write, and the power loss tears the other replicas while they store version 3. Catch-up
then replaces the intact version 1 by the bad version 2.

**State.** No fix was tried. Catch-up cannot simply keep version 1, because it cannot tell that version 2 was never
acknowledged, and would otherwise serve old data. Every replica could protect the blocks that it has from an earlier epoch,
at the cost of writing six copies of each first overwrite after a move.

**Test.** `TornBlockTest.PowerLossAfterHandoffLeavesEveryBlockReadable` is an expected failure.
