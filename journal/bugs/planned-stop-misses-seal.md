# A planned stop gave up before a large index had loaded

Found by an independent tester (a model), whose part was "handoff". The script is
`planned_stop_misses_seal.py`. With 7.5 million dirty records, one loss and a planned restart refused 30
volumes.

## Cause

The seal followed the load of the index, and the stop waited a fixed 5 s.

## Fix

The index loads beside the seal, which waits at most 100 ms for it. Each takeover or seal restarts the stop's
timer. A slow index costs one more etcd commit.

## Test

`LogLivenessTest.SealDoesNotWaitForIndex` and `PlannedStopDurationTest.StopExceeds13SecondsWhileSealsKeepCommitting`.
