# A tail on a hung device was kept

Found by an independent tester (a model). The script is `tail_on_hung_device_is_kept.py`. A read of the tail's
block hung although the running mirror had its acknowledged contents. When the hung host was switched off, the
volume was refused.

## Cause

A host lists its records from memory, so the tail counted as available.

## Fix

The refusal ended with [the rule for pending tails](lost-pending-tail-needs-operator.md), but the read still
hung. A survivor now also drops a pending tail whose only device is reported as failed. Without such a
survivor the failed device still counts, because one that only fails writes may hold the last copy.

## Test

`SealedTailTest.SurvivorDropsTailWhoseOnlyDeviceHangs`.
