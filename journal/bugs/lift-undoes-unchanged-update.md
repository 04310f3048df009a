# A lift undid an update to the backup's value

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`lift_undoes_unchanged_update.py`. The volume returned with its former rate.

## Cause

An update that equalled the outdated record wrote [no mark](lift-undoes-confirmed-updates.md).

## Fix

Each update of a refused volume is committed.

## Test

`UpdatedVolumeRestoreTest.LiftKeepsAnUpdateToTheValueOfTheBackup` failed before the fix.
