# A repeated restore makes a deleted image ready

Found by an independent tester (a model), whose part was the latest fixes. The script is
`restore_completes_deleted_image.py`.
New clones of the image read zeroes. Commit 200f777 has it too.

## Cause

`restore_images` takes any clone as proof of a complete image, even one whose record is unproven.

## Fix

Only a proven clone counts.

## Test

`DeletedCloneRestoreTest.RepeatedRestoreDoesNotCompleteADeletedImage` failed before the fix. So did the second restore of
`UnlistedCloneRestoreTest.CloneOfAnImageThatWasDeletedMeanwhileIsRefused`, which is the variant `--lift`.
