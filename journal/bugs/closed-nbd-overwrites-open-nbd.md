# A closed NBD connection overwrote an open one's write after a pause

Found by an independent tester (a model), whose part was "clients". The script is
`closed_nbd_overwrites_open_nbd.py`. After a pause of 100 ms, a closed connection's large write was submitted
after a later small one.

## Cause

The server assumed that only backpressure leaves requests unread, and checked only connections that waited for
budget.

## Fix

The check before each submission in [the related bug](closed-nbd-overwrites-vhost.md).

## Test

`ConnectionGroupTest.WriteOfConnectionClosedDuringPauseDoesNotOverwriteOpenOnes`.
