# A discard could write zeroes to an NVMe drive

A model found it by reading the kernel's source. No drive was measured.

**Cause.** A discard punched a hole, and used `BLKDISCARD` only after `EOPNOTSUPP`
([the earlier fix](device-without-write-zeroes-is-not-trimmed.md)). On a block device, Linux turns the hole into Write Zeroes, and its NVMe
driver sets the Deallocate bit only since 6.2. Debian 12 has 6.1, so a drive may program all freed space, again at every start.
The wrong guess was that the two commands differ only in what a later read returns.

**Fix.** A block device gets only `BLKDISCARD`, and a file only the hole punch. There is no fallback, because no caller needs zeroes, and
a device without discards gains nothing from them.

**Cost.** Each discard of a block device starts a thread. A drive runs one discard at a time.

**Test.** `BlockDeviceTest.DiscardSendsTheDiscardCommandForExactlyTheRange` reads the loop device's count of discarded sectors, which
excludes Write Zeroes. It stayed at 0 before the fix. It replaces `DeviceWithoutWriteZeroesDiscardsExactlyTheRange`, keeps its assertions,
and no longer needs Linux 6.10.
