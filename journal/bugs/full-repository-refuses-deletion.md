# No backup could be deleted from a full repository

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`full_repository_refuses_deletion.py`. Each deletion failed with status 507 or `ENOSPC`.

## Cause

A deletion wrote three objects before it removed one.

## Fix

It continues without those that do not fit. They protect concurrent creations, which cannot finish in a full repository
and no longer reuse a deleted backup's ids. A reserve object would not help an existing repository, or one whose file
system another program fills.

## Test

`UnreliableStoreTest.FullRepositoryIsEmptied`. It fails on 4020294.

## Cost

If such a deletion is killed, its garbage may stay until the volume's next deletion.
