# Small block status requests waited for minutes

An independent tester (a model) recorded stalls of 30 s without a fault in `a1_soak.py 9102 240 corrupt`. The volume was
idle, `problem` was empty, and `image create` made no progress.

## Cause

Corruption and discards were the first guesses. Printing the client's pending requests showed only block status. The host
widened each one to 64 MiB for QEMU's next request, every destage discarded that map, and concurrent requests shared nothing.
With 64 KiB chunks and a small table cache each cost up to 640 table reads, which are
[paced](block-status-starves-neighbour.md) at an eighth of 500 IOPS: 10 s for each of up to 48 requests.

## Fix

Only a request that continues the previous one is widened, and only one at a time.

## Test

`HoleCacheTest.RandomOrConcurrentAllocationQueriesLoadOnlyTheirRanges`.
