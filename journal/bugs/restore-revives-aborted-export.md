# A restore undid `migrate --abort`

Found by an independent tester (a model), whose part was "restore". The script is
`restore_revives_aborted_export.py`. The ended export returned, and its guest took the volume from the running
one.

## Cause

That of [the undone resize](restore-undoes-adopted-resize.md).

## Fix

The same: pushed records are journaled.

## Test

`RestoreFaultTest.AbortThatOnlyTheHostsHaveSeenSurvives` failed before the fix.
