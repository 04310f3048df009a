# etcd's space alarm stopped every failover

Known from an earlier review by a model. The script is `etcd_no_space.py`. After etcd had exceeded its quota
once, a forced attach timed out with health `ok`.

## Cause

Nothing read or cleared the alarm. etcd retains 10,000 revisions whatever their size, and a placement map has
up to 1.5 MiB, so the product could write 15 GiB against a quota of 4 GiB.

## Fix

Each manager checks every 5 s. Above 512 MiB it compacts all but the last interval. After an alarm it
compacts, defragments the members in turn and clears the alarm. `status` names the alarm.

## Test

`EtcdMaintenanceTest.SpaceAlarmIsReportedAndCleared` and `LargeRevisionsAreCompactedLongBeforeTheQuota`.
Both fail with the reclamation disabled.

## Costs and alternatives

A manager whose watch lags by more than 5 s during such a compaction reads all keys again.
