# A restore of a healthy cluster undid a concurrent resize

Found by an independent tester (a model), whose part was "restore". The script is
`healthy_restore_undoes_resize.py`. A confirmed size and the writes beyond the old one were lost, with no
fault.

## Cause

The restore copied etcd before it committed `RESTORING`, and later overwrote what had been committed in
between.

## Fix

It commits `RESTORING` first, which fails every later transaction, and then reads etcd.

## Test

`RestoreFaultTest.RestoreOfAHealthyClusterKeepsEveryCommitBeforeItsStart` failed before the fix.

## Costs and alternatives

A restore reads all keys once more.
