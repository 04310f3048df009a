# The holder hung a VM that was paused as `status` advised (a regression)

An independent tester (a model) found it, whose part was the latest fixes. The script is `holder_breaks_advised_pause`.

**Cause.** A QEMU that has once ignored a close never repeats a failed start, and the
[holder](k9-paused-vm-host-restart.md) made its next start fail.

**Fix.** A connection that skipped the negotiation is not held.

**Test.** `test_resumed_guest_survives_later_restarts[True]` keeps the holder in its second restart.
