# A node that learned of a discard by catch-up kept the blocks in its file

**Found by.** An independent tester (a model). Script: `catch_up_keeps_discarded_space`.

**Symptom.** While a node was down, a volume was discarded and one block of each chunk written. That node's
sparse file then occupied 226 MiB, and the others 2 MiB.

**Cause.** Catch-up merges the discard and the new block in one update, so the chunk kept its slot. Only
released slots and separately zeroed blocks were discarded on the device.

**Fix.** If a round zeroes a whole chunk that keeps its slot, it frees every block that it does not write.

**Test.** `FullStorageTest.CatchUpFreesTheDiscardedBlocksOfARewrittenChunk`, which failed before the fix.
