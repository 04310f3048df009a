# A backup from an earlier refusal reverted an update

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`backup_marks_undo_update.py`.

## Cause

The backup had the marks of updates during the first refusal. The proven generation after it has none, so the second lift took them for later.

## Fix

The lift of a proven generation ignores the marks that the refusal's source had. Erasing them at each refusal would lose updates when
one restore refuses its source and lifts an earlier refusal.

## Test

`UpdatedVolumeRestoreTest.BackupFromAnEarlierRefusalRevertsNoUpdate`.
