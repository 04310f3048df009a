# Deleting an incomplete backup destroyed the complete one of that name

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`incomplete_backup_deletion_destroys_complete.py`. The only command that removed the leftover also removed the volume's
only good backup.

## Cause

A creation compared its name only with complete backups, and a deletion removed everything with the name.

## Fix

A creation refuses the name of another snapshot's incomplete backup. A deletion fails if the name denotes several
backups, and `--id` selects one, also for a restore. Deleting the incomplete one first without an option would make a
repeated command delete the other.

## Test

`UnreliableStoreTest.IncompleteBackupWithTheNameOfACompleteOneIsDeletedAlone` and
`NameOfAnotherSnapshotsIncompleteBackupIsRefused`. They fail on 4020294.

## Cost

A job that reuses a name fails until the leftover is deleted; the error has the command.
