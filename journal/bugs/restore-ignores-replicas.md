# A restore preferred an old backup to every current replica

Found by an independent tester (a model), whose part was "restore". The script is
`restore_ignores_replicas.py`. A manager ran on an old copy of etcd, and then on an empty one. The restore
installed the backup, an image vanished and a third of the placement groups were erased.

## Cause

The first witness chose the branch of the history, and here it was the manager with the term that it had
appended to the old copy. The replicas were dropped as incompatible, but still counted as proof of the backup.

## Fix

`RestoreSources` keeps every source, and the replicas select among them. The witness only breaks ties. No
source wins while a compatible replica is ahead of it.

## Test

`RestoreFaultTest.TermOfAManagerOnAnOldEtcdDoesNotOutvoteTheReplicas` failed before the fix. Its first version
passed on the old code: the replicas had not passed the revision of the manager's term.
`inject_restore_faults` tries old, empty and intact disks in random order, in a test of its own and in a tenth
of the random scenarios.

## Costs and alternatives

Counting only the nodes that contradict a source always selects the oldest backup, which precedes every
branch. Always preferring the older branch would discard weeks of changes if the only witness of a small
rollback returned late.
