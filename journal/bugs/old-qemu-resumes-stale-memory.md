# A destination before QEMU 7.2 could resume a guest with stale memory

A developer (a model) left it as a limit of [an earlier fix](host-end-loses-dirty-log.md), which blocks the destination in `GET_STATUS`.

**Cause.** In the source of QEMU 7.1, `vhost_dev_start` awaits no reply after it has sent the rings' addresses. So when the host can
first read the served flag, nothing can keep the guest from running.

**Fix.** A possible destination that negotiates `LOG_SHMFD` without `STATUS` is refused at its start, so the migration never begins. A
frontend that may be reconnecting after a restart of the host is not refused, because it may have a running guest.

**Rejected.** Withholding `LOG_ALL` from the source would also prevent saving such a VM, and migrating it to a newer QEMU.

**Test.** `DestinationThatCannotBeBlockedIsRefused`, with a scripted frontend; it failed before. No older QEMU was run.

**Cost.** No vhost-user migration to QEMU before 7.2, or to another frontend without `STATUS`. Such a second VM fails to start while
the first is connected, where it waited.

**Limit.** A restore from a file is no destination of an open migration. If host and holder ended while a running guest was being
saved, such a QEMU resumes it without its disk. `OldFrontendDoesNotResumeASavedGuestWithoutAConfirmedStop` is the expected
failure. Until the rings' addresses arrive, its messages equal those of a boot, and after them it awaits no reply, so only refusing
every such QEMU would prevent it.
