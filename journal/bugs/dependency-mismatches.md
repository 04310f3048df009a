# Nine reported mismatches with QEMU, etcd, systemd and Linux

A reading (by a model) of these programs' sources had listed them. A second reading of twinblk found four fixed: `LOG_ALL` outside a migration, the holder's
reply to `GET_VRING_BASE`, a deletion at etcd's compaction revision, and the ownership of systemd's `RuntimeDirectory`.
Of the other five, two concern devices ([trims](device-without-write-zeroes-is-not-trimmed.md), [retries](refused-device-operation-spins.md)). None loses data or answers wrongly.

## The three of vhost-user

| Mismatch | Outcome | Test |
|---|---|---|
| Some versions of Cloud Hypervisor reset a device with `SET_VRING_ENABLE` and `RESET_OWNER` alone, as their source shows | `SET_VRING_NUM` for a started ring, while all are disabled, removes the rings. It does not stop them, which would write to memory that the guest has reused | `DeviceThatIsResetWithoutARingStopStartsAgain`, which failed before |
| `/dev/dax` is no regular file | Its size and alignment come from sysfs | `OnlyADaxDeviceIsAcceptedWithItsSizeAndAlignment`, with a mock of sysfs. No DAX device was mapped |
| QEMU's commit 639dcd5870 no longer offers `SIZE_MAX`, whatever the server does, and has no compatibility property | Open. If the server dropped the feature, every guest that has negotiated it could be neither migrated nor restored, on any QEMU. A new QEMU asks for the features before it knows which guest it gets. Omitting it for new attachments was rejected on paper: a guest that starts on an old host during a rolling upgrade could not migrate to a new one | `GuestCanMigrateToEveryQemu`, an expected failure |

## An attempt at `SIZE_MAX`

Commit 07eba45d omitted the feature for a QEMU whose `/proc/PID/cmdline` had neither `-incoming` nor `-loadvm`. With QEMU 7.2, a booted guest then lacked it, and guests of release 4020294 still
reconnected, migrated and were restored. It was reverted: it inspects another program's command line for the sake of a version that could not be run, and the monitor's `loadvm` would refuse an earlier state.
It also did not help a guest that has the feature already, or reboots after a migration. For those no fix is possible: in QEMU's source, `vhost_get_features` only clears bits, so no reply of a server adds one.
