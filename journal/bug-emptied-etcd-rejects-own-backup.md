# An emptied etcd rejected the cluster's own backup

Found by seed 80289 of `RandomRestoreTest.ReplacedEtcd*` at 8f00a85. etcd was emptied while the running managers had already recorded a rollback.
The nodes were then refused as foreign, and the restore rejected the backup.

## Cause

Not confirmed. The messages imply that the empty etcd had a placement map, which a manager may have created from its cached nodes.

## Status

Open; no fix was tried. The documented step for that state is to empty etcd again and restore.

## Test

`EmptiedEtcdTest` runs that seed as an expected failure. Two directed scenarios did not reproduce it.
