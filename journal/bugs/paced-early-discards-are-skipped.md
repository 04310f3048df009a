# A refused discard cancelled the paced ones behind it

**Found by.** An independent tester (a model) whose part was the latest fixes. Script: `paced_early_discards_are_skipped`.

**Symptom.** On full and saturated storage, a clone's `fstrim` freed no space.

**Cause.** A write ended 1.5 s after its first `kNoSpace`. The pacer had not yet released the later discards, and they are sent early only once.

**Fix.** A refusal ends a write only after each of its discards has completed or has been pending for those 1.5 s.

**Cost.** A round with discards reports a full backend later, by its paced duration.

**Test.** `FullStorageTest.RefusalDoesNotCancelDiscardsThatThePacerHasNotReleased` failed before the fix.
