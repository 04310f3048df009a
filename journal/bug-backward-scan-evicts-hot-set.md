# A forward and then a backward scan evict the hot set

Found by an independent tester (a model). The script is
`backward_scan_evicts_hot_set.py`. A hot set of 58% of the cache was left with a hit ratio of 0.14.

## Cause

The backward scan begins with the blocks that were evicted last, so each is in a ghost list, and a stream's
ghost hits enter the main queue.

## Status

Open. The first guess was that descending reads count as random. With descending streams detected, the test's
hit ratio rose only from 0.11 to 0.13, so that change was dropped. The same promotion keeps a file that is
read twice, so a fix needs a limit on it and new measurements of the traces.

## Test

`ReadCacheTest.ForwardAndBackwardScanKeepHotSet` is an expected failure.
