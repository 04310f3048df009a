# A former mirror took the lease of an owner that only lacked the managers

An independent tester (a model) read this in the code. It has no script, and was reproduced in the simulator.
The guest stalled until the partition ended.

## Cause

The owner stopped inspecting a sealed fragment once it was destaged, but could not remove it from etcd. That
fragment's host then found the owner silent, and so did the managers.

A repair that waited for a manager stopped the inspections too.

## Fix

While a fragment is open, the holder inspects every listed sealed fragment, also during a repair. The first
version did so without an open fragment too, which kept a detached volume's lease on the partitioned host.

## Test

`HolderPartitionTest`.
