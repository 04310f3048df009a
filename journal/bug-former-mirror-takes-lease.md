# A former mirror took the lease of an owner that only lacked the managers

An independent tester (a model) read this in the code. It has no script, and was reproduced in the simulator.
The guest stalled until the partition ended.

## Cause

The owner stopped inspecting a sealed fragment once it was destaged, but could not remove it from etcd. That
fragment's host then found the owner silent, and so did the managers.

## Fix

The holder inspects every sealed fragment that is still listed. It still inspects nothing while it replaces a
copy, so a partition during a repair can cause the same takeover.

## Test

`LogLivenessTest.OwnerWithoutManagersKeepsLeaseAfterDestageOfSealedFragment`.
