# Block tables exhausted the file system under a sparse device

**Found by.** An independent tester (a model) whose part was "backend". Script:
`full_file_system_deadlock`.

**Symptom.** Scattered small writes left 0 bytes free, and no deletion could run.

**Cause.** The space check counted only data. The 20 KiB table of each new chunk took its space at the
next checkpoint, from the margin. Overwrites could do the same through the holes of the journal. Freed
tables were never discarded.

**Fix.** Below 4 GiB of free space, a round counts and writes its new tables. On a full file system the
journal changes halves after 128 KiB. Freed tables are discarded.

**Cost.** One more device write for each new chunk on such a file system, and frequent checkpoints while
it is full.

**Limit.** A discard is never refused for lack of file system space, so very many partial discards over
an image can still use the margin for tables.

**Tests.** `FullStorageTest.BlockTablesLeaveSpaceForDeletion` and
`JournalOfOverwritesLeavesSpaceForDeletion`.
