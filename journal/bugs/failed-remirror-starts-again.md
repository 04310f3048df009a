# An interrupted re-mirror started again on another host

An independent tester (a model) read this in the code. It has no script.

## Cause

Any error made the repairer avoid the target, whatever it had already stored.

## Fix

A target is avoided only after an attempt that stored nothing. Otherwise it is preferred, and gets only the
records that it lacks. A target that does not answer is still left at once.

## Test

`RemirrorTest.InterruptedCopyContinuesOnSameTarget`.
