# An interrupted backup left an export for good

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`interrupted_backup_blocks_encryption.py`. No command showed it, and it blocked `volume encrypt`.

## Cause

Only the command's destructor ended a transfer.

## Fix

A command renews its transfer every 10 s, and the managers end one after 40 s without a new revision. That covers
SIGKILL and a lost machine, which a signal handler would not. A command whose transfer has ended opens another.

## Test

`EncryptionCompletenessTest.EncryptionWaitsForAClosedOrAbandonedTransfer`, which fails on 4020294, and
`RenewedTransferLastsAndAvoidsTheNamedHost`.

## Cost

One etcd write every 10 s for each running backup.
