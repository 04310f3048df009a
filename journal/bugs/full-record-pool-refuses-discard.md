# A full record pool refused the discard that would empty it

**Found by.** An independent tester (a model) whose part was "backend". Script:
`full_record_pool_refuses_discard`.

**Symptom.** After scattered discards over an image had filled the pool, a discard of the whole clone
stalled destage.

**Cause.** A discard creates a record for each chunk before the compaction joins them.

**Fix.** The discard of a whole chunk next to a zeroed one may use the records that are reserved for
catch-up, since the compaction returns them. Scattered discards cannot, so they do not exhaust the
reserve.

**Test.** `FullStorageTest.DiscardThatJoinsRangesNeedsNoFreeRecord`.
