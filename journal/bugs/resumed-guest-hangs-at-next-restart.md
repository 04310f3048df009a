# A resumed QEMU 7.2 guest hangs at the host's next restart

Found by an independent tester (a model), whose part was "the frontend fixes". The script is
`resumed_guest_hangs_at_next_restart.py`. The guest had survived one restart while it was paused, and hung at
the next one while it ran.

## Cause

After [the first restart](k9-paused-vm-host-restart.md) QEMU no longer reacts to its socket's events. It
reconnects and sends nothing, so the new process has neither the rings nor their eventfds, which `/proc`
cannot open.

## Fix

The [connection holder](k9-paused-vm-host-restart.md) keeps QEMU out of that state. If the holder was killed too, `status` warns.

## Test

`test_resumed_guest_survives_later_restarts`, whose case without the holder is an expected failure.

**Later.** The holder now [hands every connection to the next host](../decisions/connection-handover.md). That entry has what remains.
