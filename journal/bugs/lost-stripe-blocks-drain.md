# A lost stripe blocks a drain (open)

**Found by.** The review of the chunk backend's successor tests. In 1e356d5 a lost block delayed no removal.

**Symptom.** While a stripe has a block that no replica can read, the drives of its group cannot be drained. The drain's error spoke only of missing space.

**Cause.** A member is released once its replacement has verified every unit. A unit with an undecodable row has no digest, so [its copy](undecodable-row-blocks-repair.md) cannot be verified.

**No fix was tried.** Releasing the member on an unverified copy would erase a unit whose unreadable sector may be read again, or whose other rows are the only right ones. `status` now
says that the drain waits until the blocks are overwritten or discarded.

**Test.** `DestroyedGroupTest.LostBlockDelaysADrainUntilItIsOverwritten`, an expected failure.
