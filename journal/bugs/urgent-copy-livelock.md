# Urgent copies from a slow device never finished

Found by an independent tester (a model), whose part was the repairs of earlier fixes. The script is
`urgent_copy_livelock.py`. With a source of 6 MB/s, the rebuild and destage stopped.

## Cause

Urgent copies are not paced, and had a fixed timeout of 10 s. The source still executed the abandoned reads, so each
retry timed out too. Raising their concurrency from 4 to 16 groups moved the threshold from 3.2 to 12.8 MB/s.

## Fix

An urgent copy waits while its source answers pings, as reads do (I28). The cost is that it also waits for a source
whose device hangs. I assumed that the failure of that device would end the wait, but
[it does not](urgent-copy-waits-for-hung-source.md).

## Test

`RecoveryProgressTest.UrgentCopiesCompleteFromASlowSource`.
