# A restart leaked freed space

**Found by.** An independent tester (a model) whose part was "disk". Script: `restart_leaks_freed_space`.

**Symptom.** After a deletion and a restart, an empty backend stayed full.

**Cause.** The ranges that awaited a discard existed only in memory. One failed discard also ended all
later ones.

**Fix.** A start discards all free slots and tables that may have been used. Discards end only after 16
consecutive failures.

**Cost.** Background discards after each start, at a quarter of the device's time.

**Test.** `FullStorageTest.RestartDoesNotForgetFreedSpace`.
