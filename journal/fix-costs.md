# What the fixes after commit 200f777 cost

## Write latency

`bench/performance.py --medium tmpfs --protocol vhost-user --duration 10 full-host`, alternately on a 32-core AMD EPYC
virtual machine. 4 KiB writes in µs, as p50 / p99.

| Run | 200f777 | 816e01f |
|---|---|---|
| 1 | 994,050 / 9,638,269 | 84 / 4,653 |
| 2 | 2,315,256 / 7,985,955 | 131 / 708,837 |
| 3 | 116 / 2,181,038 | 86 / 8,913 |

These show no difference between the versions. The virtual CPUs waited 45 to 342 s in each run for the hypervisor, and
the latencies follow that wait.

## Availability

| Cost | Reason |
|---|---|
| A planned stop has no fixed limit while its seals make progress; it was 13 s | [planned-stop-misses-seal](bug-planned-stop-misses-seal.md) |
| A drained host can be used again, so `node drain` is repeated before it is switched off | [drained-last-mirror](bug-k13-drained-last-mirror.md) |
| `node remove` of a stopped storage node can need `--accept-rollback-risk` | [drain-ignores-retained-copy](bug-drain-ignores-retained-copy.md) |
| A read stays at a storage node for 10 s or more while that node completes other reads | [read-retry-livelock](bug-read-retry-livelock.md) |
| A short rollback of one log, with a crash of both hosts, refuses the volume | [joint-log-rollback](bug-joint-log-rollback.md) |
| A host limits the mappings of all frontends together | [frontend-exhausts-address-space](bug-frontend-exhausts-address-space.md) |
| Commands run without an audit line while standard error is blocked | [stalled-log-reader-blocks-host](bug-stalled-log-reader-blocks-host.md) |
| A command takes three more round trips and a sync on the metadata replicas | [abandoned-delete-hits-new-volume](bug-abandoned-delete-hits-new-volume.md), [restore-undoes-confirmed-commands](bug-restore-undoes-confirmed-commands.md) |

## Bugs in the fixes

Independent testers (models) read each batch of fixes and attacked it on real processes. Every batch had passed its
own tests, and random faults found nothing in it. Reading found four fixes that lost data or answered wrongly:
[dropped-record-zeroes-image](bug-dropped-record-zeroes-image.md),
[stale-size-padding-erases-write](bug-stale-size-padding-erases-write.md),
[half-closed-nbd-overwrites-reconnect](bug-half-closed-nbd-overwrites-reconnect.md) and
[lifted-clone-reads-zeroes](bug-lifted-clone-reads-zeroes.md). The middle two came from fixes of minor errors, so a
small fix needs a second reader as much as a large one.
