# A log with many removed volumes never opened again

Found by an independent tester (a model), whose part was "sizes". The script is
`former_volumes_fail_cache_at_restart.py`. After 8,800 short-lived volumes, a 2 TiB cache failed at every
start.

## Cause

Replay brought back more trim points than a checkpoint holds, and that error counted as a device failure.

## Fix

The log opens on its old checkpoint, whose segments hold those trim points. It writes a new one when the first
answer of a manager has removed enough. Appends wait for that. Logging each removal would not have opened the
devices that had already failed.

## Test

`TrimCapacityTest.LogOpensWithTrimPointsOfManyRemovedVolumes`.

`TrimCapacityTest` was written with the fix.
It was seen to fail only later, when the replayed checkpoint was not kept.
