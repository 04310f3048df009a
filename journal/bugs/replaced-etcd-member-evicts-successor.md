# A replaced etcd machine removed its replacement

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`replaced_etcd_member_evicts_successor.py`. The old machine booted again, and the two removed each other 44
times in 40 s.

## Cause

[The fix for the stale voter](replaced-etcd-member-stays-voter.md) removed every member with the same
name.

## Fix

A member first probes the other one, and waits with its directory untouched while that one answers.

## Test

`EtcdMaintenanceTest.ReplacementAtAnotherAddressRemovesItsPredecessorForGood`.
The test fails without the probe of the other address.
