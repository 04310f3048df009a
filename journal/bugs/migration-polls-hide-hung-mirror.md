# A migration's polls hid a hung mirror device

Found by an independent tester (a model), whose part was "hostcore". The script is
`migration_polls_hide_hung_mirror.py`. A write stalled for 10 s instead of 0.2 s.

## Cause

Any response on the connection counted as the copy's progress.

## Fix

Only responses to appends and to requests with a payload count.

## Test

`LogLivenessTest.MigrationOfOtherVolumeDoesNotHideHungMirrorDevice`.

`MigrationOfOtherVolume...` was written with the fix.
It was seen to fail only later, when every response counted as progress.
