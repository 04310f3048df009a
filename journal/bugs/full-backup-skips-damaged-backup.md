# `backup create --full` reported success for a damaged backup

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`full_backup_skips_damaged_backup.py`. It wrote nothing, and the restore failed.

## Cause

An existing manifest ended the command, whatever its options and objects.

## Fix

`--full` writes a higher instance, and deletes the lower one once it is complete. Without it, the command reads the
indexes and lists the packs, and replaces the backup if one is missing.

## Test

`UnreliableStoreTest.RepeatedCreationReplacesADamagedBackup`, which fails on 4020294, and
`ReplacementThatFailsAtAnyRequestKeepsACompleteBackup`.

## Cost

A repeated `--full` writes everything again. Changed bytes in a pack are found only by `backup verify`.
