# A duplicate displaced a live host while the name server was down

Found by an independent tester (a model), whose part was "operator's tools". The script is `failed_lookup_displaces_live_host.py`.
The running host exited with code 2, and its guest lost the disk.

## Cause

The manager's probe needed a new connection, and took every error for silence. The host was sending a request
every second at the time.

## Fix

If the probe gets no answer, every manager tries its existing connection and watches for 1.5 s for a request of
that incarnation (`ProcessDetector`). Either refuses the duplicate.

## Test

`test_duplicate_exits_although_no_manager_can_connect_to_the_running_host`. On the released binary the duplicate
keeps running.

## Costs and alternatives

A replacement at another address registers after 1.5 s, also if the old address refuses connections. A restart
at the same address does not wait. Refusing after a failed lookup would have blocked the replacement of a machine
whose name was deleted.
