# Backups, import and export

## Problem

A snapshot could leave the cluster only through an NBD socket on a host. Operators need incremental backups from any machine, which
restore when the cluster is gone, and no half-restored volume may reach a guest.

## The data path

| Option | Result |
|---|---|
| Streams through the managers' gRPC | Not built. All data would cross the threads that serve failovers |
| The command reads the storage nodes | Not built. It would need the volumes' keys and its own rate control |
| NBD over TLS on each host | Not built. It needs another port and another access check |
| **Two node RPC methods on the `BlockVolume` of an export** | Chosen. TLS, roles, pacing and mirroring already apply |

The target is created under a reserved name that `attach` refuses and for which hosts open no socket, and is renamed in one transaction.
A flag in the volume's record would do as well, but the final name would then exist while the volume is unusable.

A restore's progress is a cursor in etcd. I first meant to derive it from the allocation map, but that may report unwritten blocks as data.

## The repository

These sizes are computed, except the last. The workload is 5,000 random writes of 4 KiB (20.48 MB) in 320 MiB.

| Format | The second backup stores | Deleting the first |
|---|---|---|
| Chunks of 4 MiB, named by their hash | All 80 chunks, 336 MB | Removes objects |
| A chain of differences | 20.48 MB | Rewrites its successor |
| **A complete index over shared packs** | 20,480,761 bytes of packs, and the region's index | Removes objects |

Packs retain overwritten data. A backup reads the rest of a pack again once under a quarter is live, so a restore downloads at most four times its data.

Locks with a timeout were rejected, because a paused command outlives any timeout. [The protocol](../../docs/reference/formats/backup-repository.md#concurrent-commands)
lets a deletion reserve ids instead. `repository_test.cc` pauses each command before each of its requests, and runs the other meanwhile.

## Measurements

[The guide](../measurements/first-stripe-runs.md#backups) has one set. An earlier one, with 400 MiB, caches of 512 instead of 256 MiB and a
quieter machine, took these seconds in three runs: import 1.09 to 1.12, the first backup 1.66 to 1.82, `list` 0.52 to 0.61, `verify` 0.74 to 0.79,
restore 1.87 to 1.97, export 0.66 to 0.78. Without the key derivations, that is about 600 MB/s for a backup and 310 MB/s for a restore.
The command used 1.7 s of CPU time in a restore of 3.7 s, on up to 18 threads, so it mostly waits for the cluster. One volume uses one shard and one back thread;
exports on several hosts would be the next step for reads. The cause of the exports of over 4 s is not known.

A tenant with 3,000 paid IOPS read 16 KiB at random on the relaying host, from storage nodes limited to 1,500 IOPS each, on two cores. Its cache
held under a quarter of its data. The figures are its one-second windows in one run:

| During | Windows | Lowest | Highest |
|---|---|---|---|
| Nothing else | 3 | 4,634 | 6,198 |
| A backup | 11 | 4,009 | 5,482 |
| A restore with `--iops 500` | 39 | 2,927 | 4,625 |

## What failed

- Every signed request got `SignatureDoesNotMatch`. I suspected the escaping of the path. The cause was the empty `Expect:` header, which libcurl 7.88 signs and does not send.
- With 16 threads started for each task pool, the unit tests took 85 s at idle priority on busy cores. With threads on demand and on their own cores they take 1.5 s.

## Schedules

Every manager runs every schedule. A snapshot's name is the start of its interval, so two managers create one snapshot. An elected
scheduler would save duplicate attempts, but the managers have no election. A manager whose clock is ahead takes a snapshot early, and
the schedule then pauses until that time.
