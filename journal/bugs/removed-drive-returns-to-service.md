# A drive that was absent during `drive remove` was used again

**Found by** an independent tester (a model; part: the operator's tools), with `removed_drive_returns_to_service`. Release 4020294 has it too.

**Symptom.** The drive returned at its node's next restart, and got data without `drive undrain`. `drive drain` was undone in the same way.

**Cause.** The table deletes the entry of an absent drive without groups, with its flags, and then took the returning drive for a new one. A command for a deleted drive stored nothing.

**Fix.** The header's list of deleted ids keeps both flags, and a returning drive gets them again. `drive drain`, `remove` and `undrain` update that list. The flags are two new lists, which earlier releases ignore.
A first version stored them in the old list, as the id XOR a mask; that was no format to keep.

**Rejected on paper:** keeping the entry. A removed entry ends the provisional state of its node's drives, so a permanent one would do that for every later exchange.

**Cost.** The header grows by up to 1 KiB. A removed drive that returns needs `drive undrain` before it supplies lost units, like one that was removed while present.

**What remains.** The flags are forgotten after 64 later deletions of drives, by a lift (which keeps the refusal's header), and if a manager of an earlier release deletes or registers the drive.
Earlier removals left no trace, so they cannot be repaired.

**Test.** `RemovedDriveTest`. `DriveThatWasAbsentDuringItsRemovalStaysUnused` was the expected failure.
