# An orderly reboot lost files on a mapped volume

An independent tester (a model) found it under systemd: `volume map`, mount XFS, write 20 MiB without `sync`, and `systemctl reboot`.
The kernel logged write errors, and the file was gone. Mappings also did not return after a boot.

**Cause.** `serve-file` stayed in its caller's cgroup, so it ended with that session. And the host, like every service, stopped before
systemd unmounts the file systems that it takes for local.

**Fix.** Under systemd the server runs in its own scope, which a shutdown does not stop. Every host pulls in `twinblk-mappings.service`,
which is ordered after the daemons. Its stop command unmounts and unmaps each mapping, and repeats that while one is in use: the
services that use a mount stop at the same time, and may write while they do. `twinblk-map@NAME` and a udev link restore a mapping.

| Not chosen | Why |
|---|---|
| Ordering the host before `blockdev@DEVICE.target` | A mount without `_netdev` precedes `local-fs.target`, which precedes the host. systemd would break that cycle by dropping some job |
| Only `Before=remote-fs-pre.target` | It covers mounts with `_netdev`, and the documented `mount "$device" /mnt` has none. It is kept for those that have |
| A server that ignores SIGTERM | The end of its session still kills it, 90 s later |
| One attempt to unmount | It fails while a database is still stopping |
| Restoring every mapping at boot | The CSI plugin stages its own again, and a mapping may have been meant to be temporary |

These options were rejected on paper.

**Tests.** `tests/integration/reboot_mapped_guest.py` installs the package in a Debian 12 guest, and reboots it with unsynced files on three
volumes: one mounted by hand, one that a service writes 5 s into its stop, and one that `fstab` mounts again. The package of 38b6b234
failed all three, with write errors in the kernel's log, and this one passed them, in one run each of about 7 minutes under TCG. That is too long for `scripts/test`,
which runs the stop command on a real mapping (`test_shutdown_script_unmounts_a_file_system_once_it_is_unused`) and verifies the units.

**Not covered.** A mapping with another `--state-directory`. A device below LVM or dm-crypt is synced after 100 s, but not closed.
