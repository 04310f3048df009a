# A paused host stopped without a seal

Found by an independent tester (a model), whose part was "handoff". The script is `paused_stop_skips_seal.py`.
A pause of 2 s during a planned stop made the host exit as soon as it resumed.

## Cause

The stop took the time since a manager's last answer for silence, including its own pause.

## Fix

Each poll counts for at most 100 ms towards both timeouts.

## Test

`LogLivenessTest.PauseDuringPlannedStopDoesNotSkipSeal`.
