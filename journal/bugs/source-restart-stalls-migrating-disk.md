# A restart of a migration's source stalls the vhost-user disk until the memory copy ends

It is the cost of [keeping the dirty log](host-end-loses-dirty-log.md), which a developer (a model) recorded with that fix. Before it, QEMU
reconnected within a second. The stall now lasts until the migration completes or is cancelled, and `status` reports it after 10 s.

**Cause.** `twinblk-holder` keeps the connection, so QEMU does not connect to the new host process.

**No close is safe.** QEMU reconnects a second after a close, and may stop the VM for the switchover within that second.

| The holder closes | If the switchover comes first |
|---|---|
| When the new host listens | The log is lost, so one ordinary restart could again give the guest stale data |
| When QEMU has also emptied the log | No page is lost. But QEMU reads the log at the end of a pass, which is when it decides to switch over. It would then [start the rings of a stopped VM](paused-guest-migrates-without-inflight.md), whose state the destination can reject. The disk would still stall for the rest of the pass |

**Not built.** The holder could pass the open connection to the new host, with the memory files, eventfds and negotiated state. That is
probably safe for QEMU, but needs a new protocol between processes of different releases.

**Test.** `test_disk_continues_after_a_host_restart_during_the_memory_copy` is an expected failure.

**Later.** The holder now [hands every connection to the next host](../decisions/connection-handover.md). That entry has what remains.
