# A planned restart after a migration copied the backlog

Found by an independent tester (a model). The script is `planned_restart_copies_backlog.py`.

## Cause

Only renewals announced a stop, and a host with only sealed fragments gets none.

## Fix

Inspections announce it too, and the host waits for the next one. That lengthens its stop by up to 0.9 s.

## Test

`LogLivenessTest.PlannedStopOfHostWithOnlySealedFragmentsCopiesNothing`.
