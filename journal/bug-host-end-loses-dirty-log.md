# A guest read stale data after its host ended during a migration

The documents advised cancelling such a migration. A developer (a model) reproduced it: a guest read 4 MiB with `O_DIRECT` into
a buffer that QEMU had already sent, the host was killed, and the buffer had its old contents on the destination. A read through the page cache
showed nothing, perhaps because the guest's kernel clears each new page.

**Cause.** When the socket closes, QEMU 7.2 marks the device as stopped, and then frees the dirty log without reading it.

**Fix.** The [holder](bug-k9-paused-vm-host-restart.md) also keeps a connection that has a dirty log. It answers the final ring stop, at which
QEMU reads the log, and [the available ring](bug-paused-guest-migrates-without-inflight.md) gives the destination the unfinished requests.
If the migration is cancelled, it closes the connection.

**Test.** `test_connection_with_a_dirty_log_outlives_its_host`. `test_guest_survives_a_crash_of_each_host_in_each_phase` now continues
every migration. The reproduction itself depends on the machine's speed, so it is no test.

**Cost.** The guest's disk stalls for the rest of the memory copy, and `status` says so after 10 s.

**Without the holder.** The connection still closes if the holder ends too, or if the host is killed between a message and its reply. A host that sees a
frontend reconnect while it logs therefore marks all memory as dirty (`ReconnectDuringLoggingMarksEveryPageOnce`). If the migration completes before that, no process of
ours can act: `test_migration_does_not_complete_after_its_dirty_log_is_lost` is an expected failure.
