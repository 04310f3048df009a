# A lift turned `--weight 0` into a fixed weight

A lead of an independent tester (a model), reproduced in the simulator. After the lift, the volume had the former history's rate, and
the backup's rate as its weight.

## Cause

The record stores the default weight as a copy of the rate, and the lift copied that number.

## Fix

The command marks the weight as the default, and the lift computes it from the merged rate.

## Test

`UpdatedVolumeRestoreTest.DefaultWeightFollowsTheLiftedRate`.
