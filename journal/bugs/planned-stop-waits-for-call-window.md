# SIGTERM took two minutes on a host that was cut off

Found by an independent tester (a model), whose part was "hostcore". The script is
`planned_stop_waits_for_call_window.py`. It now takes 2.7 s.

## Cause

The stop checked its deadlines only between calls, which waited in the queue without one.

## Fix

The stop polls beside its call, and the queue has a deadline.

## Test

`SilentManagerTest.PlannedStopOfIsolatedHostEndsWithinSeconds`.
