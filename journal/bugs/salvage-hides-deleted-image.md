# The salvage of a clone whose image was deleted lists no lost block

Found by an independent tester (a model), whose part was the latest fixes. The script is
`salvage_hides_deleted_image.py`.
The copy has zeroes for the image's data, and `unreadable_bytes` is 0.

## Cause

The image's released chunks read as holes, and the salvage did not check that the image exists.

## Fix

Every block that the clone would read from a deleted image is unreadable. Nobody knows any more which of them had data.

## Test

`UnlistedCloneRestoreTest.SalvageListsTheBlocksOfADeletedImage` failed before the fix.
