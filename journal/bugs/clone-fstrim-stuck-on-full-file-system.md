# A refused partial discard kept later discards from freeing space

**Found by.** An independent tester (a model) whose part was the latest fixes. Script:
`clone_fstrim_stuck_on_full_file_system`.

**Symptom.** On full file systems, a clone's `fstrim` skipped about one GiB in 17, so writers could keep waiting.
It was a regression of [another fix](partial-discards-fill-file-system.md).

**Cause.** A batch is sent in slices of 4,096 pieces, and ended at the first slice with `kNoSpace`. The destager
sends each discard ahead of its turn only once.

**Fix.** A batch sends its remaining slices before it returns that error.

**Test.** `FullStorageTest.RefusedPartOfALargeDiscardDoesNotKeepTheRestFromFreeingSpace`, which failed before the fix.
