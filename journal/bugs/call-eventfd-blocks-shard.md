# A frontend blocked the shard through its call eventfd

Found by an independent tester (a model), whose part was "clients". The script is
`call_eventfd_blocks_shard.py`. With a full counter and `O_NONBLOCK` cleared, the host's write never returned.

## Cause

The flag belongs to the open file description, which the frontend shares.

## Fix

The host lets the kernel signal the eventfd, as the completion of an AIO request that is ready at once. That
never waits.

## Test

`VhostUserIsolationTest.FullBlockingCallEventfdDoesNotBlockTheServer`.

## Costs and alternatives

An interrupt is one `io_submit` in place of one `write`. Each shard uses 32 of `fs.aio-max-nr`. If other
programs have used all of it, the shard logs that and writes as before, because refusing every guest would be
worse. Polling before the write was rejected, since the frontend can race with it.
