# A lifted refusal served a clone as zeroes

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`lifted_clone_reads_zeroes.py`. The refusing restore did not list the clone, so its image could be deleted.
The next restore brought the clone back without it.

## Cause

[The lift](refusal-is-permanent.md) kept the deletion of the image and ignored its clones.

## Fix

Such a clone is refused.

## Test

`UnlistedCloneRestoreTest.CloneOfAnImageThatWasDeletedMeanwhileIsRefused` failed before the fix.
