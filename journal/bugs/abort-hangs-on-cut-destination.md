# An abort waited for a destination that reached no manager

Found by an independent tester (a model), whose part was "history". The script is
`abort_hangs_on_cut_destination.py`. `migrate --abort` and the source's guest hung.

## Cause

The destination never learned of the phase, and its mirror took over from a renewing holder only after the
attachment had changed.

## Fix

The mirror also takes over in the phase `returning`.

## Test

`LogLivenessTest.VolumeReturnsFromDestinationThatReachesNoManager`.
