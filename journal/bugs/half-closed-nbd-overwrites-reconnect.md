# A half-closed NBD connection overwrote a later write (a regression)

Found by an independent tester (a model), whose part was "the frontend fixes". The script is
`half_closed_nbd_overwrites_reconnect.py`. Behind a relay that forwards its client's exit as `SHUT_WR`, the
dead client's unread write replaced an acknowledged one.

## Cause

[An earlier fix](half-closed-nbd-writes-fail.md) assumed that a half-closed client is alive, and kept its
unread requests. Only its submitted ones had to be kept.

## Fix

Unread requests under backpressure are dropped as for a closed connection. Without backpressure, a write is
dropped if it may overlap one that another connection has submitted since. The group remembers 256 ranges for
that. Submitted writes keep their order and complete.

## Test

`ConnectionGroupTest.UnreadWriteOfHalfClosedConnectionDoesNotOverwriteLaterOne`.

## Costs and alternatives

A client that shut down with more than its budget outstanding lost the excess, unacknowledged, if another
client was active. [An exact rule](half-closed-unread-write-changes-block.md) has replaced this fix and its cost.
