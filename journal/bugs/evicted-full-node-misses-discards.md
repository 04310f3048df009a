# A full node never learned of the discards that would free it

**Found by.** An independent tester (a model) whose part was "backend". Script:
`evicted_full_node_misses_discards`.

**Symptom.** A node that was evicted as full stayed full after half of the data was discarded.

**Cause.** Catch-up ended at the first page of 1,024 records that did not fit, and the discards were on
later pages.

**Fix.** A nearly full shard first merges only the records without data, from all pages.

**Rejected.** Continuing after `kNoSpace` transfers the whole group in vain, and the planner evicts the
shard before it reaches the end.

**Test.** `FullStorageTest.EvictedFullNodeFindsDiscardsOnLaterPages`.
