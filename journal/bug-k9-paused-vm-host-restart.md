# A host restart hung the disk of a paused VM with QEMU 7.2 (fixed in part)

Known from the documents and from earlier testing. The script is `k9_paused_vm_host_restart.py`. The guest's
next read never completed, and health stayed `ok`.

## Cause

QEMU 7.2 skips its cleanup if the socket closes while the device is stopped. Its trace shows that it
reconnects, sends nothing until `cont`, and then starts the rings without negotiating. With
`CONFIGURE_MEM_SLOTS` it sends only changes of the memory table, so the new process had no guest memory and
halted the queue.

## Fix

The frontend record holds the memory table of a stopped device. If that process continues without negotiating,
the host opens the same files through `/proc/PID/fd`.

`status` and `volume show` report a halted queue, a waiting second VM, and a guest that has not returned 10 s
after a restart. The last should also cover a hot-plugged disk that libvirt 9.0 never reconnects.

The disk still hangs if the host may not trace QEMU, as under the packaged unit, or if the VM resumes before
QEMU has reconnected. QEMU's wrong repetition of requests during a migration is unchanged.

## Test

`test_paused_guest_keeps_its_disk_across_host_restart`. The case without the permission is an expected
failure.

## Costs and alternatives

- Tried: closing the connection once the rings had started, so that QEMU would clean up then. It reconnected
  and sent nothing.
- Not offering `CONFIGURE_MEM_SLOTS` should make QEMU send the whole table at each start. It limits a VM to
  eight regions, so a running VM with added memory would lose its disk in the upgrade.
- Keeping the memory's descriptors in systemd's descriptor store would need no permission. It was not built,
  because no test runs under systemd.
