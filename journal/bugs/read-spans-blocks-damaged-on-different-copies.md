# A read failed although each of its blocks had an intact copy

**Found by.** An independent tester (a model) of the core, by reading. A simulation confirmed it.

**Symptom.** One log record has a corrupt block on its owner, and another on its mirror. A guest read of both got `EIO`, although each was readable alone.
The repair of the copies failed in the same way, so the loss of either host then refused the volume.

**Cause.** `LogReader` asked each copy for the whole range. Only the destage and the salvage divided a range that fails.

**Fix.** Guest reads and record copies halve a range that fails on both copies, and stop at the first unreadable block.

**Cost.** A read of a lost block makes up to two more calls for each halving.

**Tests.** `UnreadableRecordTest.ReadSpansBlocksThatAreCorruptOnDifferentCopies`, `RecordThatIsCorruptInDifferentBlocksRegainsTwoIntactCopies`.
