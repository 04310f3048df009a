# A forwarded read fails a half-closed connection's write to another sector of its block (open; a regression)

An independent tester (a model) found it, whose part was the latest fixes. The script is `forwarded_read_drops_adjacent_write`. The write gets `EIO`, and no acknowledged data changes.

**Cause.** Forwarded reads [now supersede such writes](bug-closed-write-changes-destination-read.md), and they name only whole blocks.

**State.** No fix was tried. It needs the byte range in the read path and in the migration protocol. The earlier bug gave a wrong read, so its fix stays.

**Test.** The adjacent case of `test_write_of_a_closed_connection_changes_no_block_that_the_destination_has_read` is an expected failure.
