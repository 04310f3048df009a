# Hosts exited as superseded after etcd was emptied

Found by seed 9285 of the random lift simulation. Hosts with empty state directories registered, and exited at once.

## Cause

One manager had recorded the rollback in the empty etcd, while the other still waited for its watch to fail. The new generation record had
revision 2, as the old one had, so that manager's transactions passed their comparison. It registered each host as a first incarnation, and
then sent it the cached record of the previous process, which looked like a successor.

## Fix

A read or commit fails if etcd answers below a revision that the manager had seen when the call began.

## Test

`GuardedStoreTest.ReadOfAnEmptiedEtcdFailsBeforeTheWatchDoes`. Other changes have given the seed another schedule.
