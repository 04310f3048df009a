# The frontends against their specifications

The NBD and vhost-user servers worked with QEMU 7.2, Linux and libnbd, but those clients use a small
part of each protocol. A reader who had not written the servers compared them with these sources.

| Source | Version | Parts read |
|---|---|---|
| NetworkBlockDevice/nbd `doc/proto.md` | 174ad55 | Size constraints, metadata contexts, options, request types |
| The same | 014ba1a | Handshake, ordering, error values |
| QEMU `docs/interop/vhost-user.rst` | 0192330 | Ring states, migration, inflight tracking, messages 1 to 33 |
| QEMU `hw/block/vhost-user-blk.c` | 06cb5c8 | Features, start, stop, reconnect |
| QEMU `hw/virtio/vhost.c` | 0021c47 | Logging, ring start and stop. Also later copies of `vhost_dev_start`, which enable the rings |
| QEMU `hw/virtio/vhost-user.c` | 019fbfa | The log's base, adding and removing regions |
| oasis-tcs/virtio-spec `split-ring.tex`, `device-types/blk/description.tex` | 09245d6, 18e47c0 | Descriptors, both rings, interrupt suppression; requirements of device operation |
| Excerpts of libvhost-user, QEMU's `virtio.h` and EDK2's virtio-blk driver | | The position after a reconnect; default features; transfer size |

These are not the 7.2 release's files, and only 7.2 was run.

## Mismatches that were fixed

Each has a test in `src/host/frontend/vhost_user/conformance_test.cc` that failed before the fix. The tests
use the project's own frontend and driver; no firmware or legacy driver was run.

| Source says | The server did | Effect | Now |
|---|---|---|---|
| After a broken connection QEMU sends the used index that it read then. libvhost-user ignores that value once its inflight region is initialized | Ignored it only if the region listed a request | If QEMU closed the connection and the server completed the rest before it noticed, those requests ran and completed twice | An initialized region always decides the position |
| EDK2 negotiates neither `SIZE_MAX` nor `SEG_MAX`, and submits up to 1 GiB | `IOERR` above 32 MiB | A UEFI guest could fail to load a large boot file | Up to 1 GiB, in parts that end at block boundaries |
| QEMU offers `ANY_LAYOUT` by default, and does not mask it with the server's features | Closed the connection for a feature that it had not offered | No disk for a legacy driver that accepts it | Offered |
| An indirect table may be anywhere in memory | Halted the queue if it spanned two regions | A hang at the boundary of a DIMM or NUMA node | The table is copied in that case |
| The used length is a prefix that was written | Reported 1 for a failed read, whose first byte is not written | A driver that trusts it reads a stale byte | The status counts only if all bytes before it were written |
| `SET_CONFIG` of a read-only field must be refused | Acknowledged it | QEMU showed the guest a write cache | Refused, without closing the connection |

Raising the volume's request limit to 1 GiB was the alternative to parts. It would let one request hold
1 GiB of the host's memory.

## Checked and correct

| Topic | Finding |
|---|---|
| Dirty log | Read data, the serial number, the status, used elements, the used index, the used flags and `avail_event` are marked atomically after the store. Ring stores use `log_guest_addr`. Whether to mark is decided at the store, so logging may start during a request |
| Ring start | QEMU sends the kick descriptor, then the log, then the enable. The ring is not written before the enable |
| Ring stop | Fetched and resubmitted requests finish before the reply. Afterwards there is no store, interrupt or backend message |
| Inflight region | The layout and the order of stores are the specified ones. The last batch is repaired, and resubmission follows the counters. A large write's copy may be overtaken by a later request, as in normal operation; virtio does not order requests in flight |
| Barriers | Indexes are loaded with acquire and stored with release. A full fence separates the used index from `used_event`, and `avail_event` from the second look at the ring |
| Changing guest memory | Each descriptor, header and payload is copied once, and validated after the copy |
| I11, vhost-user | A new connection reads the ring and the region only after the old one is destroyed, and fetches after its modifications have finished |
| Block device | Unknown flags and a discard with `unmap` give `UNSUPP`. Advertised discard limits are enforced. Omitting `FLUSH` is allowed, and completions are durable |
| NBD | No fault found in the handshake, option errors, context selection, size constraints, reply types, `DF`, `REQ_ONE`, error numbers, multi-connection flushes or the reconnect order |

## Deviations that remain

| Specification | Server | Reason |
|---|---|---|
| NBD `NO_HOLE` provisions the range; virtio permits deallocation only with `unmap` | Releases the blocks | Volumes are thin, and a write waits for space instead of failing |
| NBD `DISC` is handled after all earlier requests | Requests that backpressure has kept unread in a closed socket can be dropped | I11. They were never acknowledged |
| A started, disabled ring is processed without side effects | Leaves its requests in the ring | Discarding a block request would lose it |
| A ring without a kick descriptor is polled | Closes the connection | The shard could never sleep |

One risk is open. `vhost_user_blk_connect` starts the rings of a started device without checking that
the VM runs. If a QEMU reconnects a migration's stopped source, the host takes that for a cancelled
migration, and the volume returns if the destination has not yet written. QEMU 7.2 does not reconnect
a device that is not running ([migration.md](../../docs/guide/migration.md#failures)); later ones were not run.

## Review of changed tests

Fault and simulation tests that had been changed were compared with their previous versions. Three had
lost something.

| Change | What was lost | Now |
|---|---|---|
| Real rates moved to virtual time | The load was mixed and became writes only. Exempting reads from the limit passed every test of `RateReportTest` | `LimitCoversReadsAndWritesTogether` fails for that mutation |
| The real-time stall limit without the control plane was removed | The simulated test only killed the managers, and never failed etcd alone | `PausedManagersAndMetadataCauseNoStallInAnyCombination` |
| The rack-loss test moved from 48 hosts in racks of 2 to 64 in racks of 1 after a failure | The loss of several hosts at once, and the harder topology | Both topologies run, but see below |

In the same commit as that move the background window grew, and shortly before it the sampling interval
had shrunk. Separated, on 48 hosts, the busy share of the senders' devices (limit 0.7, seeds 1 to 3) is:

| Background window | Sampled every 10 ms | Every 1 ms |
|---|---|---|
| 256 KiB | | 0.51 to 0.54 |
| 512 KiB | 0.72 to 0.74 | 0.79 to 0.82 |
| 768 KiB | 0.70 to 0.72 | 0.72 to 0.83 |

So at this size the gain came from the sampling, and not from the window. The shorter interval is the
more accurate one, because a whole interval counts as sending if it contains one record.

The earlier topology was not wrong: **the product misses the target there for some seeds.** In 12 runs
(six seeds on two revisions) the share was 0.695 to 0.83, and twice below 0.7. That is not fixed.
`RemirroringOfTwoLostHostsSparesOtherVolumes` checks every other target in that topology, and 0.6 for
this one, which is weaker than the earlier test. The limit of 0.7 is checked only on 64 hosts.
