# A destination before QEMU 7.2 could resume a guest with stale memory

A developer (a model) left it as a limit of [an earlier fix](host-end-loses-dirty-log.md), which blocks the destination in `GET_STATUS`.

**Cause.** In the source of QEMU 7.1, `vhost_dev_start` awaits no reply after it has sent the rings' addresses. So when the host can
first read the served flag, nothing can keep the guest from running.

**Fix.** A possible destination that negotiates `LOG_SHMFD` without `STATUS` is refused at its start, so the migration never begins. A
frontend that may be reconnecting after a restart of the host is not refused, because it may have a running guest.

**Test.** `DestinationThatCannotBeBlockedIsRefused`, with a scripted frontend; it failed before. No older QEMU was run.

**Cost.** No vhost-user migration to QEMU before 7.2, or to another frontend without `STATUS`. Such a second VM fails to start while
the first is connected, where it waited.

**A restore from a file** is no destination of an open migration. If host and holder ended while a running guest was being saved, such a QEMU
resumed it with stale memory. Until the rings' addresses arrive, its messages equal those of a boot, and after them it awaits no reply. So the save
is prevented instead: once a frontend has negotiated `LOG_SHMFD` without `STATUS`, `GET_FEATURES` omits `LOG_ALL`. QEMU asks again in `vhost_dev_init`,
and then installs a migration blocker. `FrontendWithoutStatusCannotSaveItsGuest` checks the reply; no older QEMU was run.

That was rejected at first for its cost, which remains: a VM on QEMU before 7.2 with a vhost-user disk can be neither saved nor migrated, even to a
newer QEMU. One that connected before the upgrade keeps its dirty log, and the old risk, until it reconnects. NBD disks are not affected.

**A guest that a later QEMU or an earlier release has saved** could still be resumed, as a second reader (a model) noted. The wrong guess was that only the device's start can stop it.
In QEMU 7.1's `virtio_load`, the load itself fails if the guest has negotiated a feature that the device lacks. So such a frontend does not get `BLK_SIZE` either. Its value is
the default of 512 bytes, so a guest that boots there sees the same disk. A running guest that reconnects may still set the feature.

`OldFrontendDoesNotResumeASavedGuestWithoutAConfirmedStop` checks the reply. `test_offered_features.py` hides `STATUS` from QEMU 7.2 with a relay: it loaded the Linux guest before, and now exits.
No older QEMU was run. A guest whose driver ignores `BLK_SIZE` would still be loaded.

**Cost.** QEMU before 7.2 also refuses a guest that was saved correctly. QEMU 7.2 or later restores it.
