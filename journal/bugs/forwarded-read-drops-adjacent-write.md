# A forwarded read failed a half-closed connection's write to another sector of its block

An independent tester (a model) found it, whose part was the latest fixes. The write got `EIO`, and no acknowledged data changed.
Its script, `forwarded_read_drops_adjacent_write`, no longer exists, so only the ported test was run again.

**Cause.** A regression: forwarded reads [supersede such writes](closed-write-changes-destination-read.md), and they named only whole blocks.

**Fix.** The read path keeps the guest's byte range, and `ForwardRead` states the padding of its first and last block. A host that does not know these
fields treats the read as one of whole blocks, as before.

**Test.** The adjacent case of `test_write_of_a_closed_connection_changes_no_block_that_the_destination_has_read`.

**Cost.** Up to 8 bytes in an unaligned forwarded read's request.
