# A deletion made a restore discard the former records

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`unrelated_deletion_ends_refusal.py`. Volumes that the refusal did not list never returned.

## Cause

A restore gave its refusals up once something had been deleted and no listed volume was refused. That says nothing about unlisted volumes.

## Fix

Only a lift ends a refusal.

## Test

`UnprovenRestoreTest.UnlistedVolumeReturnsAfterEveryListedOneWasDeleted` failed before the fix. The random lift test no longer stops in that case.

## Costs

If the former state is lost for good, the keepers store its replica for good.
