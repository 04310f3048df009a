# A host restart during a ring stop hung a QEMU 7.2 guest

An independent tester (a model) found it, whose part was the latest fixes. The script is `interrupted_ring_stop_hangs_guest`.

**Cause.** The [holder](k9-paused-vm-host-restart.md) closed a connection whose frontend awaited a reply. QEMU then
finished its stop, and saw the close with a stopped device.

**Fix.** The holder answers the messages of a stop. It knows no ring position, so its reply has no payload. QEMU handles that
like a close, by taking the position from the used ring, but keeps the connection. The next host repeats the inflight requests.

**Test.** `test_guest_survives_a_host_that_ends_during_its_ring_stop`.
