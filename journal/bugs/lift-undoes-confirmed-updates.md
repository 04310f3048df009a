# A lift took a rate from the backup

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`lift_undoes_confirmed_updates.py`. A resize of the refused volume was enough.

## Cause

[The merge](../decisions/lift-by-merging.md) took all rates of the refused record after any update.

## Fix

An update of a refused volume marks each rate that it changes, and only those stay.

## Test

`UpdatedVolumeRestoreTest.LiftKeepsTheUpdatesOfBothHistories`.
The test fails with the fix disabled.
