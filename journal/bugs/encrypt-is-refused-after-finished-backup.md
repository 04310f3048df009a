# `volume encrypt` was refused for 13 s after a backup

Found by an independent tester (a model), whose part was other systems' bug reports. The script is
`encrypt_is_refused_after_finished_backup.py`. The error named clones, images and attached snapshots, of which there
were none.

## Cause

An ended export keeps its reference until the storage nodes have learned of its end.

## Fix

The command waits for ended exports and for transfers, and names them.

## Test

`EncryptionCompletenessTest.EncryptionWaitsForAClosedOrAbandonedTransfer`. It fails on 4020294.
