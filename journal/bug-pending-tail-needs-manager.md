# Reads of a pending tail hung without a manager

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`pending_tail_needs_manager.py`. No release had this bug.

## Cause

Only a change of the volume's record made the tail's blocks visible.

## Fix

They are also visible once the tail is trimmed, which both copies of the open fragment record without a manager.

## What remains

Until then the reads wait for a manager. A second copy that etcd does not list is unknown to the next holder,
which could drop a tail that was read. So a failover needs a manager until its tail has that copy.

## Test

`SlowTailCopyTest.TailIsReadWithoutManagers` checks the fix, and has the remainder as an expected failure.
