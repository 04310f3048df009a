# A guest read stale data after its host ended during a migration

The documents advised cancelling such a migration. A developer (a model) reproduced it: a guest read 4 MiB with `O_DIRECT` into
a buffer that QEMU had already sent, the host was killed, and the buffer had its old contents on the destination. A read through the page cache
showed nothing, perhaps because the guest's kernel clears each new page.

**Cause.** When the socket closes, QEMU 7.2 marks the device as stopped, and then frees the dirty log without reading it.

**Fix.** The [holder](k9-paused-vm-host-restart.md) also keeps a connection that has a dirty log. It answers the final ring stop, at which
QEMU reads the log, and [the available ring](paused-guest-migrates-without-inflight.md) gives the destination the unfinished requests.
If the migration is cancelled, it closes the connection.

**Test.** `test_connection_with_a_dirty_log_outlives_its_host`. `test_guest_survives_a_crash_of_each_host_in_each_phase` now continues
every migration. The reproduction itself depends on the machine's speed, so it is no test.

**Cost.** The guest's disk [stalls](source-restart-stalls-migrating-disk.md) for the rest of the memory copy, and `status` says so after 10 s.

**Without the holder.** The connection still closes if the holder ends too, or if the host is killed between a message and its reply. A host that sees a
frontend reconnect while it logs therefore marks all memory as dirty (`ReconnectDuringLoggingMarksEveryPageOnce`). If the migration completes before that, no process of
ours can act: `test_migration_does_not_complete_after_its_dirty_log_is_lost` is an expected failure.

**Why that stays open.** From the source of Debian's QEMU 7.2.22, unless an experiment is named:

| Option | Result |
|---|---|
| Make QEMU read the log after the close | `vhost_user_async_close` clears `started` first, and `vhost_sync_dirty_bitmap` then returns at once. So bits that are set in advance are lost too |
| Prevent the close without a process | Built: the reply to `SET_LOG_BASE` carried the host's end of the socket, which QEMU keeps. QEMU saw no close. It then blocked when the copy ended, monitor included, although the host had restarted. A frozen VM in every case is worse, so it was dropped |
| Leave a used index that makes the destination reject the state | `vhost_virtqueue_stop` takes the position from the used ring and marks that ring as dirty, so the two always agree |
| Leave a marker in the used ring for the destination's host | That host first sees the ring when the guest resumes. It could stop the disk, but neither repair the memory nor fail the migration |
| Complete a request only after QEMU has cleared its bits in the log | Correct, but QEMU reads the log once in each pass over the memory. Every request of every migration would take a pass |
| Give the socket to systemd's descriptor store | Nothing would answer the ring stop, and a container's restart ends that process too |

The fix belongs in QEMU, which must read the log before it frees it. NBD is not affected.

**No proof of impossibility.** A lost log and an intact one do leave different bytes: the mark in the used ring, by which the destination refuses the disk.
What is missing is a way to act. The test asserts the source QEMU's status, and no process of ours has a connection to that QEMU. The destination's host sees the mark only after the status is `completed`.
A third process on the source would pass the test, and move the bug to the end of all three.

**Recommended, and not built.** Besides the change in QEMU, let the migration's driver ask. With `pause-before-switchover`, QEMU waits after it has stopped the rings, and the driver runs `volume migrate --commit` there.
That command would fail unless the source's host confirms that the log was unbroken through each ring's stop, and the driver would cancel while the source is still valid.
This needs the confirmation to pass through the holder, and an override for a host that stays down. It does not cover a migration without that pause, which the test runs.

**Later.** The holder now [hands every connection to the next host](../decisions/connection-handover.md). That entry has what remains.
