# A forward and then a backward scan evict the hot set

Found by an independent tester (a model). The script is
`backward_scan_evicts_hot_set.py`. A hot set of 58% of the cache was left with a hit ratio of 0.14.

## Cause

The backward scan begins with the blocks that were evicted last, so each is in a ghost list, and a stream's
ghost hits enter the main queue.

## Fix

The first guess was that descending reads count as random. With descending streams detected, the test's
hit ratio rose only from 0.11 to 0.13. A descending stream now also ignores the ghosts of blocks that were read once,
since it meets them however long the scans are. An ascending stream still promotes them, which keeps a file that is read twice.

The policy's miss ratios on the traces changed by at most 0.0007. A file that is only ever read backward is not promoted
if it exceeds an eighth of a full cache.

## Test

`ReversedScanTest.ForwardAndBackwardScanKeepHotSet`.
