# A retried S3 request destroyed a later backup

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`retried_s3_request_destroys_later_backup.py`. A DELETE that a gateway had answered with 504 arrived after the backup
was made again. A late PUT revived a deleted one.

## Cause

Every key was a function of the snapshot, and a retry that succeeded was taken to end the earlier attempt.

## Fix

Each new creation has an instance that enters all its keys, so a late DELETE finds nothing. The instance replaces half
of an id and does not lengthen the name: an earlier release ignores longer names, and would collect such a backup's
data.

A late PUT needs a tombstone. A creation whose manifest got no answer, or that was resumed, leaves a `retried/` object,
and its deletion then leaves a `cancelled/` one for good. A tombstone for every deletion would grow each listing without
bound.

## Test

`UnreliableStoreTest.LateRequestOfADeletionDamagesNoLaterBackup` and `LateRequestOfACreationRevivesNoDeletedBackup`,
which repeat each request in turn. They fail on 4020294.

## Cost

The format has new fields and objects, and old repositories open unchanged. An earlier release does not recognize a new
backup as a parent or as present.
