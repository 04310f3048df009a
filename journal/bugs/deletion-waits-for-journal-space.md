# File systems without a free block stayed full, whatever was deleted

**Found by.** An independent tester (a model) of the upgrade. Script: `first_release_full_file_system_stays_full`.

**Symptom.** Release 0.1.0, which keeps no margin, had filled the file systems. After the upgrade, deleting a volume freed nothing, and destage never resumed.

**Cause.** A slot is discarded after the journal entry that frees it, and that entry waited for a block of the sparse file.

**Fix.** While a write waits for space, the slots of a deleted volume are discarded before their erasure. The script's deletion now
completes in 6.5 s. Discarding the journal's idle half, as the tester suggested, frees nothing if that half was never written.

The first version then awaited the erasure, so a volume that freed too little blocked all later deletions
(another tester's `small_deletion_blocks_large_deletion`). The release now ends early and is repeated.

**Limit.** Added nodes and a guest's discards still do not end this state, because copies and discards wait for the journal too.

**Tests.** `FullStorageTest.DeletionFreesSpaceWithoutABlockForTheJournal` and `DeletionThatFreesTooLittleDoesNotBlockTheNext`.
