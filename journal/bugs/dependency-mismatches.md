# Nine reported mismatches with QEMU, etcd, systemd and Linux

A reading (by a model) of these programs' sources had listed them. A second reading of twinblk found four fixed: `LOG_ALL` outside a migration, the holder's
reply to `GET_VRING_BASE`, a deletion at etcd's compaction revision, and the ownership of systemd's `RuntimeDirectory`.
Of the other five, two concern devices ([trims](device-without-write-zeroes-is-not-trimmed.md), [retries](refused-device-operation-spins.md)). None loses data or answers wrongly.

## The three of vhost-user

| Mismatch | Outcome | Test |
|---|---|---|
| Some versions of Cloud Hypervisor reset a device with `SET_VRING_ENABLE` and `RESET_OWNER` alone, as their source shows | `SET_VRING_NUM` for a started ring, while all are disabled, removes the rings. It does not stop them, which would write to memory that the guest has reused | `DeviceThatIsResetWithoutARingStopStartsAgain`, which failed before |
| `/dev/dax` is no regular file | Its size and alignment come from sysfs | `OnlyADaxDeviceIsAcceptedWithItsSizeAndAlignment`, with a mock of sysfs. No DAX device was mapped |
| QEMU's commit 639dcd5870 no longer offers `SIZE_MAX`, whatever the server does, and has no compatibility property | If the server dropped the feature, every guest that has negotiated it could be neither migrated nor restored, on any QEMU. But a QEMU that loads a guest has `-incoming` or `-loadvm` on its command line. So the feature is omitted only for a QEMU that visibly has neither, and is no possible destination. A running guest that reconnects may still set it | `GuestCanMigrateToEveryQemu`, `test_offered_features.py`, which failed before |

**Open.** A guest that has negotiated `SIZE_MAX` cannot migrate to QEMU 11.1: in its source, `vhost_get_features` only clears bits, so no reply of a server adds one. That is a guest of an earlier release or of a hidden
QEMU process, and one that reboots in a QEMU with `-incoming` (`GuestThatRebootsAfterAMigrationCanMigrateToEveryQemu`, an expected failure). QEMU 11.1 was not run.

**Cost.** The monitor's `loadvm`, in a QEMU that has booted its guest, refuses a state with the feature. A guest without it may send longer segments, as with QEMU 11.1; a request still has at most 1 GiB.
