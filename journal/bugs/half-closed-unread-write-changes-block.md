# A dead NBD client's unread write changes a block between two reads

Found by an independent tester (a model), whose part was the latest fixes. The script is
`half_closed_unread_write_changes_block.py`.
The client is behind a relay, and the reader was already connected. Commit 200f777 has it too.

## Cause

`admit_request` compared a half-closed connection's write only with later modifications, and not with later reads.
More generally, a connection learned of its own close only when it submitted a write, and guessed from a ring of 256
ranges what had happened since.

## Fix

One rule replaces the three earlier mechanisms: once a peer has closed its sending side, each of its modifications finishes
or is dropped before an overlapping request of another connection begins. Before each request, `ConnectionGroup` asks an
epoll instance for hangups, so it knows exactly which connections had closed. A half-closed one cancels its overlapping
modifications, and records the range for those that it has not read yet.

## Test

`ConnectionGroupTest.UnreadWriteOfHalfClosedConnectionDoesNotFollowALaterRead`, and `ConnectionGroupModelTest`, which
checks 20,000 random steps of both protocols for late writes and for errors without a conflict.

## Costs and alternatives

An export with several connections makes one `epoll_wait` for each request, and each used export has one more descriptor.
Recording reads in the ring would have dropped a write that was sent after the read, because the ring cannot tell when
the connection closed.
