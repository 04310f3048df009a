# A foreign backup claimed an emptied etcd

Found by an independent tester (a model). The script is `foreign_backup_claims_empty_etcd.py`. After a restore with
the wrong file had timed out, the nodes and the right file were refused.

## Cause

The restore stored the backup's cluster id before any node ran, and no witness can change it during a restore.

## Fix

That restore begins only once a node that may belong to the backup's cluster has reached the manager.

One reinstalled node still sufficed, as a tester suspected. Now a node must show the backup's cluster id, or else every node that the
backup lists must be running without an id or be declared lost.

## Test

`ForeignBackupTest`. Each test fails without its fix.
