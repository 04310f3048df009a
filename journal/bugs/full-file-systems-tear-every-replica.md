# On full file systems, a power loss could make a block bad on every replica

**Found by.** It was a stated limit of [the overwrite buffer](torn-block-on-every-replica.md).

**Symptom.** With both logs lost too, the block was unreadable. Conversely, overwrites could fill a nearly full file system.

**Cause.** In a sparse file the buffers are holes of up to 8 MiB each. A shard used all of that while any space was available, and none afterwards.

**Fix.** A round buffers at most 1/64 of the available space, or as much as an earlier round of the process, or 1/256 of
the allocated file (from 128 KiB to 2 MiB), whichever is most. The last comes from the margin that a shard leaves free. A write to a buffer does not wait for space, because
that would stop the discards too; the round then overwrites in place.

**Cost.** On a file system with less than 512 MiB available, overwrites need more rounds. The first version allowed only 128 KiB.
An independent tester (a model) then measured 1,200 of 2,000 paid IOPS with syncs of up to 20 ms (`full_file_system_slows_overwrites`). That script now gets 2,000.

**Still open.** If other programs take the margin too, on the protecting replica, and its buffers are still holes, the overwrite is unprotected.
Allocating the buffers with the device would close that, except on copy-on-write file systems. It was not tried.

**Tests.** `TornBlockTest.PowerLossOnFullFileSystemsLeavesEveryBlockReadable`, which was an expected failure,
`OverwriteDoesNotWaitForSpaceForItsBuffer`, `FullStorageTest.OverwriteBuffersDoNotFillTheFileSystem` and `OverwritesKeepTheirRateOnFullFileSystems`.
`TornBlockTest.PowerLossWithoutAnyFreeBlockLeavesEveryBlockReadable` is an expected failure.
