# etcd's intact disk lifts no refusal without half of the keepers

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`intact_etcd_lifts_nothing.py`. Two of four storage nodes were lost, and a restore without that disk refused
every volume. The next one, with the disk, kept the refusals and overwrote its records.

## Cause

[A lift](refusal-is-permanent.md) must know every deletion since the refusal, so it needs a majority of
the refusing generation's replicas.

## Fix

Positions now show whether anything was deleted since the refusal, so [the merge](../decisions/lift-by-merging.md) needs no such
majority. A lift also stores its whole plan in etcd before it overwrites a source.

## Test

`UnprovenRestoreTest.ReturningEtcdLiftsTheRefusalsWithoutHalfOfTheKeepers` and
`InterruptedLiftKeepsTheRecordsOfTheReturningEtcd` failed before the fix.
