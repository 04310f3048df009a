# Padding by an outdated size erased an acknowledged write

An independent tester (a model) found it in its part `review of the fixes`. The script is `stale_size_padding_erases_write`.
After a resize during a migration, up to 3,584 bytes beyond the old end read as zeroes.

**Cause.** A regression of commit b87725f, which pads a write that ends at the volume's end. The destination did so by its
own record, before it had the lease and the new size.

**Fix.** A host pads only while it has a valid lease. Otherwise the write reads the rest of its block.

**Test.** `DestinationWithOutdatedSizeKeepsWriteBeyondOldEnd` in `volume_end_test.cc`.

**Cost.** If the last block is unreadable, a write to it that arrives during a lease change fails, and must be repeated.
