# An etcd that had started without its disk discredited the intact one

Found by an independent tester (a model), whose part was "restore". The script is
`unmounted_etcd_poisons_restore.py`. The intact etcd was declared rolled back, and no restore completed.

## Cause

The manager used the empty etcd's cluster id as a witness against the real one.

## Fix

A provisional position, which is from an etcd without a placement map, is no witness against another cluster
id. The manager reloads its caches instead. A restore also ignores such a witness that an earlier version
recorded.

## Test

`RestoreFaultTest.IntactEtcdIsUsedAfterTheManagersHaveSeenAnEmptyOne` failed before the fix.

## Costs and alternatives

The first version also ignored each provisional node. In a cluster that was a second old, too few witnesses of
an emptied etcd remained, and `destage_succeeds_on_unproven_volume.py` hung in its setup. They now count if
one node with their cluster id is not provisional.
