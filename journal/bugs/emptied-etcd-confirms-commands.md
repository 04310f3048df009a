# A restarted manager confirmed commands on an emptied etcd

Found by an independent tester (a model). The script is `emptied_etcd_confirms_commands.py`. For about a second,
`volume delete` succeeded, and the restore brought the volume back.

## Cause

An empty etcd lists no keeper to ask, and the nodes report only once a second.

## Fix

On an etcd without a placement map, commands wait until 2.5 s after the manager has read it. A new cluster has its map
earlier.

## Test

`RestoreFaultTest.ManagerOnAnEmptiedEtcdWaitsForTheWitnesses`.
The test fails with the fix disabled.
