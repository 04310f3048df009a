# A second refusal of every volume cannot be lifted

Found by a model while it designed [the merge](lift-by-merging.md). If etcd and the replicas are absent again before the
first refusal is lifted or given up, the volumes that were created in between stay refused. They can be salvaged.

## Cause

A journal keeps only what preceded the first refusal.

## Status

Open. One former report and replica for each open refusal was designed but not built: each needs its own witness of
deletions, and a wrong one serves released data.

## Test

`UnprovenRestoreTest.SecondRefusalOfANewerVolumeIsLifted` is an expected failure.
