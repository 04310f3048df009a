# A foreign backup claimed an emptied etcd

Found by an independent tester (a model). The script is `foreign_backup_claims_empty_etcd.py`. After a restore with
the wrong file had timed out, the nodes and the right file were refused.

## Cause

The restore stored the backup's cluster id before any node ran, and no witness can change it during a restore.

## Fix

That restore begins only once a node that may belong to the backup's cluster has reached the manager.

## Test

`RestoreFaultTest.ForeignBackupDoesNotClaimAnEmptyEtcd`.
The test fails with the fix disabled.
