# A fenced host used a rolled-back etcd before a running witness reported

Found by a model while it worked on [the rollback without a witness](rollback-without-witness-ends-fence.md). The fenced host
acknowledged writes although a keeper that knew of the fence was running, and the restore refused the volume.

## Cause

A keeper shows its position once a second. A host that waits for a lease update asks more often, so it usually reached the manager first.

## Fix

In the first 2.5 s of a term, a manager checks the keepers' positions once before it updates a lease. After that time, every running node
has sent its own.

## Test

`LateWitnessTest` failed in four of its five schedules before the fix.

## Costs

A failover in the 2.5 s after a manager's start or an outage of etcd takes one more round trip, or 300 ms more if no restore quorum of
the keepers answers. A witness that misses that timeout, or that keeps no replica, can still be too late.
