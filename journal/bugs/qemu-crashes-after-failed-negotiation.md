# QEMU 7.2 crashes if the host ended during a negotiation (open)

Found by a developer (a model) in random pauses and restarts for the [connection holder](k9-paused-vm-host-restart.md).
QEMU exited at a `cont` in one of 15 runs. The first guess was the holder, but 240 restarts of a paused VM showed nothing.
Killing the host of commit 200f777 before its first reply to a reconnecting QEMU gives the same exit, by SIGSEGV.

**Cause.** QEMU apparently frees its vhost device after a failed negotiation, but still counts it as connected, so the next
start uses it.

**State.** It needs a second end of the host within the few milliseconds of a reconnect. The holder cannot help, since QEMU
already awaits a reply; holding that connection would block QEMU's main loop. No fix was tried.

**Test.** The expected failure `test_guest_survives_a_host_that_ends_during_the_negotiation`.

**Later.** The holder now [hands every connection to the next host](../decisions/connection-handover.md). That entry has what remains.
