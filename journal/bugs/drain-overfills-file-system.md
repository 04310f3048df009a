# A drain overfilled the file system of its target

**Found by.** An independent tester (a model) whose part was "backend". Script:
`drain_overfills_file_system`.

**Symptom.** The target reached 100% and was evicted from its own groups.

**Cause.** The planner added incoming copies to the slot pool, but not to the file system under a sparse
file.

**Fix.** Replicas report `stored_bytes` and shards their share of the file system, and the planner
projects both pools.

**Rejected.** Using the slot bytes for both would overestimate a sparsely written group up to 170 times,
and refuse rebuilds that fit.

**Test.** `FullStorageTest.DrainDoesNotFillFileSystemOfItsTarget`.
