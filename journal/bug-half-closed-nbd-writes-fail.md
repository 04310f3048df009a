# A new NBD connection failed the writes of a client that awaited them

Found by an independent tester (a model), whose part was "the frontend fixes". The script is
`half_closed_nbd_writes_fail.py`. After `nbd_shutdown`, 11 of 30 throttled writes got `EIO`.

## Cause

A new connection took a client that had closed only its sending side for one that had left, and cancelled its
writes after 2 s.

## Attempt

The server cancelled nothing of such a client. But a relay forwards its client's exit in the same way, so a dead
client's write [overwrote a later one](bug-half-closed-nbd-overwrites-reconnect.md), and then
[changed a block between two reads](bug-half-closed-nbd-changes-read-block.md). An error for an unacknowledged write
is less harmful, so the attempt is undone and the bug is open. Cancelling only the writes that a later request
overlaps was not tried.

## Test

`ConnectionGroupTest.NewConnectionDoesNotFailTheWriteOfAClientThatAwaitsItsReply` is an expected failure.
