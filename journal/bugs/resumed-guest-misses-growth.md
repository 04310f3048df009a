# A guest that was paused during a host restart saw no later resize

Found by an independent tester (a model), whose part was "the frontend fixes". The script is
`resumed_guest_misses_growth.py`. A migration did not correct its size either.

## Cause

QEMU 7.2 [does not negotiate again](k9-paused-vm-host-restart.md), so the new process has no channel for
announcements. It also did not know which size the guest had.

## Fix

With the [connection holder](k9-paused-vm-host-restart.md), QEMU negotiates again. If the holder was killed too, the
frontend record keeps that size, so a migration's destination announces the growth.

## Test

`test_resumed_guest_sees_growth`.
