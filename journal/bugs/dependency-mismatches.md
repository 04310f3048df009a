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
