# A new NBD connection failed the writes of a client that awaited them

Found by an independent tester (a model), whose part was "the frontend fixes". The script is
`half_closed_nbd_writes_fail.py`. After `nbd_shutdown`, 11 of 30 throttled writes got `EIO`.

## Cause

A new connection took a client that had closed only its sending side for one that had left, and cancelled its
writes after 2 s.

## Attempt

The server cancelled nothing of such a client. But a relay forwards its client's exit in the same way, so a dead
client's write [overwrote a later one](half-closed-nbd-overwrites-reconnect.md), and then
[changed a block between two reads](half-closed-nbd-changes-read-block.md). That attempt was undone.

## Fix

A half-closed connection loses only the modifications that
[a later request overlaps](half-closed-unread-write-changes-block.md). Those must fail: the client may be dead, and on a
full backend the later request would wait for ever.

For the same reason its writes are cancelled if they have kept the volume's budget from another request for 5 s without
any progress. Before, two such connections blocked the discards of an open one without a bound.

## Test

`ConnectionGroupTest.NewConnectionDoesNotFailTheWriteOfAClientThatAwaitsItsReply`,
`WaitingWritesOfHalfClosedConnectionsDoNotKeepTheBudgetFromADiscard` and `ConnectionGroupModelTest`.
