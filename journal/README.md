# Journal

Each entry records one design decision: the problem, the options with their measurements, the wrong
guesses and the choice. Its figures date from that decision; [docs](../docs) has the current ones.

Each file in [bugs](bugs) records one bug: its finder, its symptom, its cause, the fix or the failed attempts, its test and
its cost. The tables omit most of them. A prefix such as `k14` is the id under which the bug was first listed. [fix-costs](decisions/fix-costs.md) has what
the fixes cost together, and how the fixes themselves went wrong.
`bugs/reproducers.tar.xz` has the model-written scripts, reports, leads and test reviews of the independent testers of 4020294 and of its fixes, the later ones under `094c9aa8/`, `cd8e8948/`, `19871c9e/`, `180e2933/` and `cd43a031/`. They
import the libraries of the earlier reproducers, which are not in this repository.

## Overall design

| Entry | Subject |
|---|---|
| [published-designs](decisions/published-designs.md) | What was taken from other systems, and what was not |
| [concurrency-model](decisions/concurrency-model.md) | Eager coroutines that are cancelled by destruction |
| [lease-protocol](decisions/lease-protocol.md) | Corrections to the lease and recovery protocol |
| [migration](decisions/migration.md) | The handover, the return to the source and the hot set |
| [export-identity](decisions/export-identity.md) | Socket paths that no later export reuses |
| [manager](decisions/manager.md) | How stateless managers cache and update etcd |
| [command-latency](decisions/command-latency.md) | One barrier for each call, the lease in the attach's transaction, and batches |
| [idle-fleet](decisions/idle-fleet.md) | Short polls, summaries for `status`, and a rare sweep |
| [etcd-member-startup](decisions/etcd-member-startup.md) | Starting an etcd member whose disk may be old |
| [foreign-state](decisions/foreign-state.md) | Nodes and devices of other clusters, and stale reads from etcd |
| [manager-visibility](decisions/manager-visibility.md) | Telling dead hosts from a manager that is cut off |
| [metadata-restore](decisions/metadata-restore.md) | Detecting a rollback of etcd, and rebuilding it from the nodes |
| [lift-by-merging](decisions/lift-by-merging.md) | Lifting a restore's refusals by merging two histories |
| [capabilities](decisions/capabilities.md) | Limiting a host to its own volumes, and rotating certificates |
| [revocation](decisions/revocation.md) | Locking out a certificate, on open connections too |
| [volume-attributes](decisions/volume-attributes.md) | Usage counters that survive moves, and what a rename does to a restore |
| [operations](decisions/operations.md) | Drains, planned stops, a full backend and the log scrub |
| [fleet-on-stripes](decisions/fleet-on-stripes.md) | A fleet's restart and a lost rack after the change to stripes |
| [storage-maintenance](decisions/storage-maintenance.md) | Naming faulty links, planned stops and added drives |
| [fleet-scale](decisions/fleet-scale.md) | What broke first in a simulated fleet |
| [partner-selection](decisions/partner-selection.md) | Choosing the hosts to mirror to |
| [upgrade](decisions/upgrade.md) | The order of restarts across a protocol change, and the fixture of released data |
| [cluster-version](decisions/cluster-version.md) | One version in frames, labels and etcd; finalization and its races; `node check-stop` |
| [metadata-at-size](decisions/metadata-at-size.md) | The metadata of 350,000 volumes and five million snapshots |
| [local-cluster](decisions/local-cluster.md) | Process liveness, ports and readiness of a local cluster |
| [platform-drivers](decisions/platform-drivers.md) | When a driver may fence, Nova without a patch, and a block device without a kernel module |

## Host

| Entry | Subject |
|---|---|
| [host-threads](decisions/host-threads.md) | The baseline, and what it took to hold the full-host rate |
| [shard-scheduling](decisions/shard-scheduling.md) | The roofline of a full host, and what a shard runs first |
| [write-path](decisions/write-path.md) | The short path for small writes, staged large ones and strict priorities |
| [order-of-work](decisions/order-of-work.md) | Which small work a shard does first, from a trace of each write's latency |
| [short-log-path](decisions/short-log-path.md) | The write log's and the frontends' cost for each request |
| [background-work](decisions/background-work.md) | Slices and CPU time of reads, the read cache and destage |
| [write-log](decisions/write-log.md) | Trim points, checksums and the index of the log |
| [log-format-2](decisions/log-format-2.md) | Telling torn from corrupt records, packed headers, anchors and key ids |
| [block-checksum](decisions/block-checksum.md) | Why guest data has a hash and not a CRC |
| [log-segment-sharing](decisions/log-segment-sharing.md) | Shared against per-volume log segments |
| [commit-pipeline](decisions/commit-pipeline.md) | Commits in flight, the sync method and latency on a disk |
| [bulk-throughput](decisions/bulk-throughput.md) | Sequential writes, deep queues, huge pages for the disk, and the memory of the indexes |
| [destage-delay](decisions/destage-delay.md) | How long a write stays in the log |
| [read-cache](decisions/read-cache.md) | The index layout, S3-FIFO against ARC, read-ahead and admission |
| [read-cache-writes](decisions/read-cache-writes.md) | Fewer device writes: admission at the second miss, adjacent slots, and updates against hit rates |
| [read-cache-runs](decisions/read-cache-runs.md) | Gathering an extent's blocks within their set, against a cache that appends |
| [read-cache-misses](decisions/read-cache-misses.md) | Why a full host misses 22%, policies that gained nothing, and headers of 512 bytes |
| [compiler-optimization](decisions/compiler-optimization.md) | Profile-guided and link-time optimization, which gained nothing |
| [shard-cpu-time](decisions/shard-cpu-time.md) | What header stamps, buffer pools and direct log reads each gain |
| [shard-choice](decisions/shard-choice.md) | Spreading volumes over shards, and why the key stays permanent |
| [images](decisions/images.md) | Copies against layers, the cut, sharing between shards and striping |
| [warm-restart](decisions/warm-restart.md) | Keeping the read cache across a planned stop |
| [planned-stop](decisions/planned-stop.md) | Sealing fragments before a host exits, and why a rollback of both copies cannot be refused |
| [partial-writes](decisions/partial-writes.md) | Partial writes, the hole cache and block status |
| [partial-records](decisions/partial-records.md) | Logging sectors without reading their block: built, and removed for a way to lose data |
| [host-isolation](decisions/host-isolation.md) | Windows and read pacing for volumes that share a shard |
| [overload](decisions/overload.md) | Why small volumes starved, and one window rule for reads and writes |
| [vhost-user](decisions/vhost-user.md) | Own code against DPDK, polled rings, and guest memory that changes in flight |
| [connection-handover](decisions/connection-handover.md) | Keeping QEMU's connection across a host's end, and refusing a guest whose dirty log was lost |
| [nbd-server](decisions/nbd-server.md) | Writes of closed connections, the server's cost, and the full host over NBD |
| [closed-connections](decisions/closed-connections.md) | Dropping the writes of a closed connection |
| [budget-after-moves](decisions/budget-after-moves.md) | Dirty budgets after a move |

## Backend

| Entry | Subject |
|---|---|
| [backend-replication](decisions/backend-replication.md) | A version for each block |
| [chunk-store](decisions/chunk-store.md) | Data in place, metadata in a journal |
| [discard-records](decisions/discard-records.md) | Discarded chunks share zero ranges, which a caught-up replica joins |
| [destage-replication](decisions/destage-replication.md) | Host fan-out against chain replication |
| [destage-pipeline](decisions/destage-pipeline.md) | Several rounds in flight, self-inflicted prices, lost forwarding, and 64 storage nodes |
| [destage-for-the-host](decisions/destage-for-the-host.md) | The back thread, forwarding, the common send time and the send window |
| [interrupted-storage-writes](decisions/interrupted-storage-writes.md) | False reports of corruption after a restart, and salvage of torn blocks |
| [replica-devices](decisions/replica-devices.md) | Storage devices that are absent and return |
| [accepted-group-loss](decisions/accepted-group-loss.md) | Giving up a placement group whose devices are destroyed |
| [backend-overload](decisions/backend-overload.md) | Telling a slow storage node from an overloaded one |
| [failure-detection](decisions/failure-detection.md) | Telling a failed copy from a busy one, and where a re-acquired fragment is sealed |
| [heartbeats](decisions/heartbeats.md) | Lateness alone is not failure |
| [suspension-evidence](decisions/suspension-evidence.md) | What it takes to suspend a storage node |
| [rebuild-space](decisions/rebuild-space.md) | A rebuild that does not fit |
| [rate-controller](decisions/rate-controller.md) | Prices against dmClock, and the admission curve |
| [rate-control-bottlenecks](decisions/rate-control-bottlenecks.md) | Floors on disks with a quota and behind saturated links |
| [rates-on-stripes](decisions/rates-on-stripes.md) | Units in paced parts, overhead, hedge credit, and lessons for one control law. Also the [earlier figures](decisions/rates-on-chunks.md) and the [tests' successors](decisions/successor-tests-rates.md) |
| [link-scheduling](decisions/link-scheduling.md) | Dividing a host's saturated link by prices and a window |
| [control-law](decisions/control-law.md) | Why CPUs and links have no divisor or delay target, and the reservation of maintenance |
| [paid-rate-at-the-guest](decisions/paid-rate-at-the-guest.md) | Mixed guests, stalled destage, slow syncs and the utilization of links |
| [stripe-drive](decisions/stripe-drive.md) | Allocation, the metadata log, the index's memory and restart time of a drive |
| [chunk-conversion](decisions/chunk-conversion.md) | Converting released chunks in place: regions, when chunks are freed, and which replicas count |
| [stripe-groups](decisions/stripe-groups.md) | The table of drives and groups, its controller, and when the health may be `ok` |
| [bug-remirror-targets-collide](bugs/remirror-targets-collide.md) | The volumes of lost hosts all copied to the same few partners |
| [bug-unmounted-stripe-drives](bugs/unmounted-stripe-drives.md) | Stripes on the empty drives of nodes that lacked their mounts |
| [stripe-roots](decisions/stripe-roots.md) | The model check of the root's protocol, tombstones, the sweep, and stripes that only look lost |
| [encryption](decisions/encryption.md) | The XTS library, where keys are stored and unwrapped, and key ids in the read cache |
| [root-leases](decisions/root-leases.md) | Who commits to a volume without a holder, why etcd decides a revert, and deletion with references |
| [stripe-map](decisions/stripe-map.md) | The map's tree, live bitmaps, the limits of replay, and mutations of the volume's invariants |
| [snapshot-cut](decisions/snapshot-cut.md) | Why a snapshot is an entry of the volume's record and not of its log, and the pause of a group |
| [snapshot-map](decisions/snapshot-map.md) | Generations, reverts, diffs and flattening in the map, their costs, and mutations of their rules |
| [stripe-collection](decisions/stripe-collection.md) | Which stripes to collect, how to read them, and garbage under a fast writer |
| [garbage-allowance](decisions/garbage-allowance.md) | How much garbage each volume keeps, in an empty and a nearly full cluster |
| [long-spans](decisions/long-spans.md) | How long data stays dirty, and even destage in the log's order |
| [map-runs](decisions/map-runs.md) | Runs in the volume map, against deferred entries and a larger overlay |
| [ancestor-reads](decisions/ancestor-reads.md) | Reads through a chain of ancestors |
| [volume-context](decisions/volume-context.md) | The parts of an open volume |
| [group-retirement](decisions/group-retirement.md) | Recoding stripes when a drain leaves too few servers |
| [emulated-drive](decisions/emulated-drive.md) | A modelled NVMe drive for benchmarks |
| [commit-coalescing](decisions/commit-coalescing.md) | The shard's roofline, and why fewer commits and sends gained nothing |
| [successor-tests-processes](decisions/successor-tests-processes.md) | The real-process tests that changed with the backend |
| [chunk-backend-removal](decisions/chunk-backend-removal.md) | Why stripes replaced the chunks, and what went with them |
| [stripe-comparison](decisions/stripe-comparison.md) | The costs and throughput of stripes against three replicas |
| [log-format-cost](decisions/log-format-cost.md) | A full host's latency with write log format 2 and the witness |
| [stripe-destage](decisions/stripe-destage.md) | Commits of exact spans, anchors, and admission in a full cluster |
| [stripe-client-and-repair](decisions/stripe-client-and-repair.md) | When a stripe write ends, hedged reads, and how members find missing units |
| [back-thread](decisions/back-thread.md) | The back thread's roofline at a full host's rate |
| [back-threads](decisions/back-threads.md) | The count of back threads, the assignment of volumes, and four layouts on four cores |
| [read-misses](decisions/read-misses.md) | A queue of reads by volume, and a piece without timers |
| [backend-traffic](decisions/backend-traffic.md) | Cache misses, bytes and system calls between a back thread and the storage nodes |
| [digest-sampling](decisions/digest-sampling.md) | Listing a group only when a difference persists |

## I/O and transport

| Entry | Subject |
|---|---|
| [event-loop](decisions/event-loop.md) | epoll, timers and the polling policy |
| [device-path](decisions/device-path.md) | io_uring's workers, huge pages, what queues on a disk, and the running cache against its simulation |
| [device-submission](decisions/device-submission.md) | io_uring, AIO and inline writes |
| [rpc-protocol](decisions/rpc-protocol.md) | Framing, connection failures and cost per call |
| [tls-stream](decisions/tls-stream.md) | TLS over memory buffers, in slices |
| [tls-cipher](decisions/tls-cipher.md) | A faster AES-GCM |
| [tls-record-layer](decisions/tls-record-layer.md) | TLS records without libssl |
| [tls-handshakes](decisions/tls-handshakes.md) | TLS handshakes on worker threads |
| [transport-tuning](decisions/transport-tuning.md) | Congestion control, copies, scheduling and the allocator |

## Testing

| Entry | Subject |
|---|---|
| [successor-tests-simulation](decisions/successor-tests-simulation.md) | The host, metadata and random scenarios on stripes |
| [simulation](decisions/simulation.md) | The history checker, and the bugs that the simulator found |
| [fleet-runs](decisions/fleet-runs.md) | What broke with 2,400 real hosts on separate machines |
| [fault-checks](decisions/fault-checks.md) | Each promise checked against real processes under faults |
| [invariant-mutations](decisions/invariant-mutations.md) | A failing test for each broken invariant |
| [request-monitoring](decisions/request-monitoring.md) | Latency histograms, the stage of a slow request, and scrapes without locks |
| [protocol-review](decisions/protocol-review.md) | Bugs found by reading the lease protocol, and an audit of changed tests |
| [node-identity](decisions/node-identity.md) | Duplicate processes, and cache devices that disappear and return |
| [clones-on-stripes](decisions/clones-on-stripes.md) | Images, clones and salvage as referenced snapshots |
| [volume-backups](decisions/volume-backups.md) | The data path and the repository of backups, and snapshot schedules |
| [backups-that-scale](decisions/backups-that-scale.md) | Verification records, retention and schedules |
| [successor-tests-servers](decisions/successor-tests-servers.md) | The tests that replace those of the chunk backend |
| [successor-tests-images](decisions/successor-tests-images.md) | The tests that replace those of the image copy |
| [successor-tests-review](decisions/successor-tests-review.md) | Which successors are equal, weaker or missing |
| [specification-check](decisions/specification-check.md) | The NBD and vhost-user servers compared with their specifications, and a second audit of changed tests |
| [reported-faults](decisions/reported-faults.md) | Faults reported for other systems, as tests |
| [protocol-fuzzing](decisions/protocol-fuzzing.md) | Fuzzing the protocols and the storage device |
| [load-generator](decisions/load-generator.md) | Open-loop load that verifies overlapping requests |
| [production-benchmark](decisions/production-benchmark.md) | A full host with production's ratios, and its table of time without a tracer |
| [rate-tests](decisions/rate-tests.md) | Rate simulations on many seeds against a baseline, and independent random streams |
| [first-checks-of-0.2.0](decisions/first-checks-of-0.2.0.md) | Two testers on the back threads, the garbage allowances and rolling upgrades |
| [second-checks-of-0.2.0](decisions/second-checks-of-0.2.0.md) | Independent tests of spans, runs, heartbeats, attaches and backup schedules |
| [rate-tests-review](decisions/rate-tests-review.md) | Injected regressions against the old and new rate tests, and the other tests that changed after 38b6b234 |
| [ci-time](decisions/ci-time.md) | Precompiled headers, batched clang-tidy and ThreadSanitizer |
| [flaky-tests](decisions/flaky-tests.md) | An integration test that failed once in CI, and the guesses that were tested |
| [storage-fix-mutations](decisions/storage-fix-mutations.md) | Whether the tests of the storage fixes fail without them |
| [error-oracle](decisions/error-oracle.md) | Which errors a fault excuses, and the faults that the injector lacked |
| [random-machine-loss](decisions/random-machine-loss.md) | Losing a machine for good at any step of a recovery |
| [changed-tests](decisions/changed-tests.md) | Whether the tests that changed after 0.1.0 are as strict as before |
| [earlier-reproducers](decisions/earlier-reproducers.md) | Whether the bugs of commit 200f777 stay fixed on stripes |
| [data-path-review](decisions/data-path-review.md) | The rewritten data path, read for defects and run under sanitizers |
| [real-process-faults](decisions/real-process-faults.md) | Power loss, disk faults and partitions on one machine |

## Measurements

| Entry | Subject |
|---|---|
| [host-before-stripes](measurements/host-before-stripes.md) | Latency, isolation, overload, failover and migration with three replicas |
| [fleet-before-stripes](measurements/fleet-before-stripes.md) | 2,400 real and simulated hosts with three replicas |
| [first-stripe-runs](measurements/first-stripe-runs.md) | A full host, snapshots, images, backups and the drivers on stripes |
| [host-time](measurements/host-time.md) | Where a full host's time goes |
| [separate-machines](measurements/separate-machines.md) | The main job and 40% of the fleet on 39 machines |
| [read-cache](measurements/read-cache.md) | Miss ratios on traces, scans and CPU time |
