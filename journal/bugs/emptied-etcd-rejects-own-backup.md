# An emptied etcd rejected the cluster's own backup

Found by seed 80289 of `RandomRestoreTest.ReplacedEtcd*` at 8f00a85. etcd was emptied while the running managers had already recorded a rollback.
The nodes were then refused as foreign, and the restore rejected the backup.

## Cause

`GuardedStore::wait_for_changes` waited for the next change before it reported that the history was replaced. For half a second the cache
thus listed the storage nodes of etcd's previous contents. A manager that had not read a placement map yet created one from them, and an etcd
with a map counts as another cluster. The recorded rollback was a wrong guess: it only kept the managers from reading the map.

## Fix

The store reports a replaced history at once, and the first map's transaction compares a node record.

## Test

`EmptiedEtcdTest.GetsNoMapFromTheNodesOfThePreviousContents` failed before the fix, with the seed's message.
