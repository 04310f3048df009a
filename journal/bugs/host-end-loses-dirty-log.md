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
frontend reconnect while it logs therefore marks all memory as dirty (`ReconnectDuringLoggingMarksEveryPageOnce`). The migration can complete before that.

**Options that failed.** From the source of Debian's QEMU 7.2.22, unless an experiment is named:

| Option | Result |
|---|---|
| Make QEMU read the log after the close | `vhost_user_async_close` clears `started` first, and `vhost_sync_dirty_bitmap` then returns at once. So bits that are set in advance are lost too |
| Prevent the close without a process | Built: the reply to `SET_LOG_BASE` carried the host's end of the socket, which QEMU keeps. QEMU saw no close. It then blocked when the copy ended, monitor included, although the host had restarted. A frozen VM in every case is worse, so it was dropped |
| Leave a used index that makes the destination reject the state | `vhost_virtqueue_stop` takes the position from the used ring and marks that ring as dirty, so the two always agree |
| Leave a marker in the used ring for the destination's host | Built, and at first used only to refuse the disk. The wrong guess was that this host sees the ring only after the guest has resumed |
| Complete a request only after QEMU has cleared its bits in the log | Correct, but QEMU reads the log once in each pass over the memory. Every request of every migration would take a pass |
| Give the socket to systemd's descriptor store | Nothing would answer the ring stop, and a container's restart ends that process too |

The bug stayed open because every option tried to fail the source's migration, and no process of ours has a connection to that QEMU. But the promise is only that no guest runs with stale memory.

**Fix: the destination's QEMU cannot resume unchecked.** `vm_start` runs the VM state handlers, which start the vhost devices, before `resume_all_vcpus`. With the protocol feature
`STATUS`, that start ends with a blocking `GET_STATUS` after all rings are known (read in 7.2.22 and in version 11.2.50). Host and holder check the
[served flag](../../docs/reference/formats/inflight-region.md#the-served-flag) there.

| Answer to an unconfirmed ring | Result |
|---|---|
| An error or a close | QEMU logs a failed start and resumes the guest |
| No reply | The guest resumes when the connection closes: at `--abort`, or when this host and its holder end |
| The reply's header without its payload, carrying the server's end of the socket (chosen) | QEMU holds both ends and waits until it is killed, whatever happens to our processes |

A destination that is already disconnected when it resumes would send no message. That happens after an early `--abort`, and in a migration within one host, where one fault closes both
connections. So a possible destination gets the socket's descriptor from its first reply on, until its rings are confirmed. This is the second option of the first table,
limited to a QEMU whose guest has not run, so that killing it loses nothing.

**Cost.** A destination blocks also if only its own host and holder ended and its memory is intact. A guest that sets the flag in a new ring blocks its own QEMU.
The source's QEMU still reports `completed`.

**Not covered.** QEMU before 7.2 lacks `STATUS`, and only its disk is refused. The reply to `GET_INFLIGHT_FD` replaces the descriptor until the next reply, two messages later; the destination's host and holder
would have to end in that interval, after the source's have. A connection that is closed for an invalid message or an unmappable region is not held either. No test runs libvirt or a QEMU other than 7.2.

**Tests.** `test_guest_whose_dirty_log_is_lost_never_runs_*` compare all of the destination's memory before and after `cont` and each fault, and then verify the data on the resumed source.
They replace `test_migration_does_not_complete_after_its_dirty_log_is_lost`, which asserted the source's status.
