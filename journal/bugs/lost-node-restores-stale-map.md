# `--lost-node` made one outdated replica a majority

Found by an independent tester (a model), whose part was "operator's tools". The script is
`lost_node_restores_stale_map.py`. etcd and two of three storage nodes were lost. The third had been evicted,
and after the restore it served old data.

## Cause

Lost keepers were left out of the total, so the survivor was one of one.

## Fix

They count, and the volumes are refused until [the others return](refusal-is-permanent.md).

## Test

`RestoreFaultTest.MinorityOfTheReplicasProvesNothingWhenTheOthersAreDeclaredLost` failed before the fix.
