# A closed connection's write changed a block between two reads of a migration's destination

An independent tester (a model) found it. The script is `closed_write_changes_destination_read`.

**Cause.** Forwarded reads entered below the export's `ConnectionGroup`, which keeps I11.

**Fix.** They ask that group like the request of another connection, and are repeated while an overlapping write is unfinished.

**Test.** `test_write_of_a_closed_connection_changes_no_block_that_the_destination_has_read`.

**Cost.** One `epoll_wait` for each forwarded read.
