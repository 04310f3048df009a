# A host restart hung the disk of a paused VM with QEMU 7.2

Known from the documents and from earlier testing. The script is `k9_paused_vm_host_restart.py`. The guest's
next read never completed, and health stayed `ok`.

## Cause

QEMU 7.2 skips its cleanup if the socket closes while the device is stopped. Its trace shows that it
reconnects, sends nothing until `cont`, and then starts the rings without negotiating. With
`CONFIGURE_MEM_SLOTS` it sends only changes of the memory table, so the new process had no guest memory and
halted the queue.

## Fix

QEMU's source shows that it cleans up after a close only if the vhost device has its virtio device, which is set just before the
first message of a start. So the close must wait for that message. The host forks a holder process and gives it each
connection. After the host's exit, the holder closes running devices' connections at once, and idle ones at their next
message. QEMU's start then fails, and it reconnects and negotiates as after any restart. No state passes to the new host.

Whether a connection is idle is a socket option, which both processes share. Messages could have been lost or late, and a
wrongly held connection would hang a running guest.

An earlier, partial fix remains for a holder that was killed too. The frontend record holds the memory table of a stopped device. If that process continues without negotiating,
the host opens the same files through `/proc/PID/fd`.

`status` and `volume show` report a halted queue, a waiting second VM, and a guest that has not returned 10 s
after a restart. The last should also cover a hot-plugged disk that libvirt 9.0 never reconnects.

Without the holder, the disk still hangs if the host may not trace QEMU, or if the VM resumes before
QEMU has reconnected. QEMU's wrong repetition of requests during a migration is unchanged.

## Test

`test_paused_guest.py`. A later restart after the holder's loss is an expected failure.

## Costs and alternatives

- Tried: closing the connection once the rings had started, so that QEMU would clean up then. It reconnected
  and sent nothing.
- Not offering `CONFIGURE_MEM_SLOTS` should make QEMU send the whole table at each start. It limits a VM to
  eight regions, so a running VM with added memory would lose its disk in the upgrade.
- systemd's descriptor store would need no process, but it would not close a connection while the host is down, so a
  resumed QEMU would block in its main loop.
- Each host has one more process, and its unit has `KillMode=process`. That has not run under a real systemd.
- A VM that was paused during a restart stalls for a second when it resumes, also with a later QEMU.

**Later.** The holder now [hands every connection to the next host](../decisions/connection-handover.md). That entry has what remains.
