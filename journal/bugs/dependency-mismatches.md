# Nine reported mismatches with QEMU, etcd, systemd and Linux

A reading (by a model) of these programs' sources had listed them. A second reading of twinblk found four fixed: `LOG_ALL` outside a migration, the holder's
reply to `GET_VRING_BASE`, a deletion at etcd's compaction revision, and the ownership of systemd's `RuntimeDirectory`.
The other five are in [the known issues](../../docs/known-issues.md). None was reproduced, and none loses data or answers wrongly.
