# A block device without Write Zeroes was never trimmed

A model found it by reading the kernel's source. It has no script.

**Cause.** A discard was `FALLOC_FL_PUNCH_HOLE`, which a block device implements only with Write Zeroes. After 16 failures the drive
stopped discarding.

**Fix.** After `EOPNOTSUPP`, the discard is a `BLKDISCARD` on its own thread. io_uring has that command only since Linux 6.12. The
discard completes only when the thread has reported its end, so it cannot overlap a later write of the range.

**Test.** `BlockDeviceTest.DeviceWithoutWriteZeroesDiscardsExactlyTheRange`, on a loop device over tmpfs. It needs root and Linux 6.10.
No such drive was available.
