# QEMU's connection outlives the host process

## Problem

`twinblk-holder` kept only idle and migrating connections, and could not give one to the next host. Each state of QEMU at a close had its own bug:
[a lost dirty log](../bugs/host-end-loses-dirty-log.md), [a stalled disk](../bugs/source-restart-stalls-migrating-disk.md),
[a paused VM that could not migrate](../bugs/paused-guest-migrates-without-inflight.md), a hot-plugged disk that never reconnected and
[a crash in the negotiation](../bugs/qemu-crashes-after-failed-negotiation.md). From QEMU's source, a dirty-page limit keeps logging on, so that stall had no end,
and from 10.1 the holder's empty reply to a ring stop fails a migration. A frontend with two rings also showed that the holder of commit 1e356d5 closes
the connection if the host ends between their stops.

## Choice

One rule: no single process's end closes the connection. Host and holder run the same code for the control messages, and
[pass the connection](../../docs/reference/formats/connection-handover.md) as the messages that are still in effect. The idle and stopping flags, the ring table and the
holder's own list of answers are gone. Only this design was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| The holder is a permanent proxy | Its own end in the middle of a message needs the same takeover, and a ring stop needs a second protocol |
| The holder listens on an address of its own | One more name to protect and clean up. Connecting to the export's path also keeps a connection from any later export |
| The message in progress is copied to shared memory | Its descriptors are lost between the read and their forwarding |
| A flag is stored before or after the reply | A kill between the two loses or repeats the reply. `sendmmsg` stores the length in shared memory within the call, and the peek offset tells whether the message has left the socket |

A host waits up to 1 s for a holder that does not read its channel. It then marks the holder's copy as outdated, so the connection closes if it ends before the holder catches up.

## A migration without a confirmed stop

If both processes end, QEMU discards the log and may still complete the migration. The destination must not serve that guest.

| Option | Result |
|---|---|
| The destination asks the source's host | Every migration from a host that is down would wait, although its holder has stopped the rings correctly. `--commit`, which the libvirt steps always run, would need a second check |
| A mark that a clean stop sets | A fresh ring and a ring of an earlier release lack it too, and a used index of 0 also occurs after a wrap |
| A mark that a start sets and a clean stop clears (chosen) | It travels with the guest, because QEMU sends the used ring again after every stop or close. A marked ring with a new inflight region is refused |

The mark is bit 15 of the used ring's flags. The event index's field was the first idea, but a driver without that feature need not allocate it.
The virtio specification allows only 0 and 1 in the flags; Linux tests one bit, and other operating systems were not run. The volume now moves when a ring is enabled and not when
it starts, so that a refusal of the last ring precedes the move. The belief that only QEMU could keep that guest from running [was wrong](../bugs/host-end-loses-dirty-log.md).

## A stopped source's write

After a restart of the source's host, the stopped QEMU reconnected and started its rings. A write that the guest had left there took the volume from the
running destination. One restart now causes no reconnection. For the remaining ones, the writes that a reconnection finds in the rings do not demand the volume until the guest
submits another request or QEMU restarts the rings. A kick is no evidence, because QEMU creates that eventfd signalled. The cost: a guest that does run on the source after such a
reconnection, and waits only for those writes, needs `volume migrate --abort`.

## Tests

`test_connection_holder.py`, `test_source_restart.py`, `test_paused_guest.py`, `LostInflightRegionTest` and `RepeatedWriteTest`. No test runs QEMU 10.1 or a dirty-page limit, which needs KVM.

Two mistakes were found after the first version. A waiting second device of the served process kept its "new inflight region" mark through a handover, and so could pass for
the first device after a reset. And a ring start whose ring was not mapped no longer moved the volume.

One guest with four emulated vCPUs hung during its boot, with a soft lockup in a kernel worker, before any fault. The cause is unknown: 158 further boots with a
vhost-user disk and 164 without a disk did not repeat it.

## Remaining

If host and holder end together, no process has the socket. The hangs of QEMU before 9.1 and of a disk without `reconnect` remain expected failures for that case.
A migration that completes without its dirty log [was closed later](../bugs/host-end-loses-dirty-log.md). Its test was deleted at first, but the refusal of the disk does not repair the guest's memory.
The paused VM's hang also lost its expected failure at first, because the holder survived that test's last kill. The test now ends by killing both processes.
