# A restore froze the placement map

Found by an independent tester (a model), whose part was "restore". The script is
`restore_freezes_placement.py`. With 81 volumes, no backend read completed after the restore.

## Cause

The map ended one transaction of 100 keys, and its version began the next. The controller compares the version
key with the map key's revision.

## Fix

Both keys are in the last transaction, with the new generation.

## Test

`RestoreFaultTest.MapAndItsVersionAreWrittenInOneTransaction` failed before the fix.
