# Drained storage nodes took the metadata replicas with them

Found by an independent tester (a model), whose part was "operator's tools". The script is
`drained_keepers_take_metadata.py`. Nine of twelve nodes were drained and switched off, and a later restore
refused the volume.

## Cause

Only removed nodes were excluded from the keepers.

## Fix

Draining nodes are excluded too, if three others exist. The new keepers fetch their replicas when the drain
begins.

## Test

`RestoreFaultTest.DrainedNodesTakeNoReplicaWithThem` failed before the fix.
