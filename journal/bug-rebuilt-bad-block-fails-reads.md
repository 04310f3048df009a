# A read fails instead of waiting for the stopped node that has the intact block (open)

**Found by.** Seed 28483 of `twinblk_simulate` at commit e6fb70a: one storage node was corrupt, one refused and one hung.

**Symptom.** A guest got `kCorruption`, although two nodes that would return had the block.

**Cause.** In a directed test with the same symptom, new replicas copy the group from its only running replica, bad
block included, and are promoted. The stopped nodes are then evicted, so every in-sync replica has the bad block. The
seed itself was not traced. Its hang was shorter than the 5 s after which a source ends a copy, so that rule played no part.

**State.** No fix was tried. In the test nothing is lost: the block is repaired once one of the stopped nodes returns.
A fix would let the read wait while a holder of the group has not been asked.

**Test.** `KnownLimitsTest.ReadOfARebuiltBadBlockWaitsForItsStoppedHolders` is an expected failure.
