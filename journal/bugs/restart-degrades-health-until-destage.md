# Health stayed degraded after a host's restart until its backlog was destaged

An independent tester (a model) suspected this. It has no script, and was reproduced in the simulator. It
blocked a rolling restart, which waits for the health `ok`.

## Cause

A copy counts as verified only if the fragment lists its host's present process. Nothing updated that for a
sealed fragment.

## Fix

Once the holder has found both copies complete, it lists them again. That costs one etcd commit for each sealed
fragment of a restarted host. It runs beside the inspections, so a silent manager delays none of them.

## Test

`RemirrorTest.HealthIsOkAfterRestartsBeforeBacklogIsDestaged`.
