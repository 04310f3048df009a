# A lifted refusal undoes `node abandon`

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`lift_forgets_abandon.py`. The lost groups again accepted no write. In 3 of 8 runs the repeated command
changed nothing until the healthy nodes were named too. No read was wrong.

## Cause

[A lift](refusal-is-permanent.md) installs the placement map from before the refusal.

## Fix

[The merge](../decisions/lift-by-merging.md) keeps the current map and node records.

## Test

`UnprovenRestoreTest.LiftKeepsALossThatWasAcceptedMeanwhile` failed before the fix.
