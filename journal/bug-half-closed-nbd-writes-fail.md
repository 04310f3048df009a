# A new NBD connection failed the writes of a client that awaited them

Found by an independent tester (a model), whose part was "the frontend fixes". The script is
`half_closed_nbd_writes_fail.py`. After `nbd_shutdown`, 11 of 30 throttled writes got `EIO`.

## Cause

A new connection took a client that had closed only its sending side for one that had left, and cancelled its
writes after 2 s.

## Fix

It still waits 2 s for such a client, but cancels nothing.

## Test

`ConnectionGroupTest.NewConnectionDoesNotFailTheWriteOfAClientThatAwaitsItsReply`.
