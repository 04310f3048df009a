# Checking the promises from outside

The simulator runs the protocol code, but not the NBD sockets, io_uring, TLS, gRPC, etcd or the
configuration files. This check therefore works from outside. It drives only the binary,
and shares only the linearizability search with the simulator. `docs/design/testing.md` has the commands.

## The checker

`tests/support/checkers/history` was reviewed before it was reused. No error was found in its search. It had three
gaps for real processes, which `tests/faults/history_checker.cc` closes:

- A lost write is invisible unless it is read. Every block must now be read after its last
  acknowledgement, and the recorder reads the whole volume after each connect.
- It accepts any failed request, so a server that fails everything passes. An error is now a
  violation unless an attach elsewhere has begun.
- It needs one order of all events.

| Way to merge several clocks | Result |
|---|---|
| Widen every request by the uncertainty | Not built. At 100 ms it would excuse any stale read within 200 ms, even on one machine |
| Chosen: move an event only past other machines' events within the uncertainty | Exact order except at handoffs |

Servers that drop, revert, tear, corrupt or misplace one of about 1,000 writes all fail the check.

## Promises

"Local" names a test in `tests/faults`; "machines" is a run of the next section.

| Promise | Check | Result |
|---|---|---|
| P1, P2: an acknowledged write survives, untorn | Every history. No flush is sent, so P2 is checked in its stronger form | Holds |
| P3: a fenced host acknowledges nothing and serves nothing stale | Old hosts keep their clients. Local forced attaches from live, paused and killed owners, and back; machines | Holds |
| P5: backpressure | Local volumes write several times their dirty budget; `tests/integration` fills the log | Holds |
| P5: refusal names both hosts, and ends when a copy returns | `test_refusal.py` | Holds. A copy that has restarted needs the other one or `--accept-rollback-risk` (I9) |
| P4 | Not checked here: rate control did not exist yet ([rate-controller.md](rate-controller.md)) | |
| A failed mirror is replaced and the backlog copied | The owner is then killed too | Holds |
| The mirror destages alone; a returning owner sees only a delay | Local; on machines, after partitions of 6 s the stall was 6.4 to 7.0 s | Holds |
| A restarted host serves on the same socket | Local, machines | Holds |
| A reconnecting client's old writes finish first (I11) | Every history | **Failed**; fixed |
| Corrupt or failed cache device | An eighth of the blocks corrupted, then a restart or an attach; the file truncated | Holds. A write or sync error was not injected |
| Storage node killed, paused or slow; three copies restored | The replacement's file must contain every block | Holds |
| A returning storage node copies only what changed | It wrote 4.4 MiB while it stored over 128 MiB | Holds |
| Empty or old disks catch up before they answer or vote | Each role, also while the nodes with current data are down | Holds |
| Scrub; reads skip corrupt replicas | Half of the blocks on one node, and on two | Holds |
| Storage nodes are added and removed online | All three replaced under load | Holds |
| Serving and destage need no manager or etcd | Killed and paused, for twice the dirty budget | Holds |
| Failover with any one manager and member down | A rolling failure of all of them | **Failed**; fixed |
| `status` is true | After `ok`, the other copies are removed | Holds for data. Corruption that nothing has read is not reported |
| Salvage | Equals the destaged contents; the original stays refused | Holds |
| Power loss of the whole cluster | Machines | Holds, within the limit below |
| Deployment by `docs/reference/configuration.md` | `bench/deploy` | **Failed** with host names; fixed |

Six local random seeds of 300 s each passed, with 1.5 million acknowledged writes.

## Separate machines

Nine virtual machines with a 2 ms round trip: four hosts and four storage nodes of two shards each,
which shared their machines with three etcd members and two managers, and one for the operator. Four
volumes; a clock uncertainty of 100 ms. All histories passed without `--allow-errors`.

| Run | Faults | Acknowledged writes |
|---|---|---|
| 1 | Power loss of a host, a storage machine, all hosts, all storage machines and the cluster; two-way, one-way and partial partitions; a pause; disks capped at 20 IOPS; 200 ms of delay; 10% loss; 8 forced attaches | 372,595 |
| 2 | 41 random power losses, partitions and pauses in 250 s, including three power losses of the whole cluster. During and after them, 173 forced attaches to random hosts | 341,846 more |
| 3 | At five times the rate: a machine with a storage node and an etcd member destroyed and replaced; two power losses of all of them while capped disks had a backlog | 513,298 |

The injected power loss drops unsynced buffered writes, but keeps `O_DIRECT` writes and tears no
block. It therefore tests etcd, file creation and simultaneous silent deaths, and **cannot show a
missing sync on the devices**. Only the simulator does.

## The repeated check

The check was repeated after rate control, the fair share, the hole cache and the mapped tmpfs device
had landed, on the same layout and from empty disks. Each run drew power losses, partitions, pauses,
disk caps and delays at random, while the operator attached a random volume to a random host. In runs
5 and 6 two hosts had their cache on tmpfs, two volumes were offered more than their paid rate, and
one fault capped every storage disk at 400 IOPS.

| Run | Commit | Faults | Power losses of the whole cluster | Forced attaches | Acknowledged writes | Violations |
|---|---|---|---|---|---|---|
| 4 | c013220 | 46 in 311 s | 1 | 129 | 249,173 | 0 |
| 5 | 3f0b310 | 47 in 318 s | 6 | 116 | 292,126 | 0 |
| 6 | 52eba55 | 40 in 304 s | 7 | 117 | 275,798 | 0 |

No run needed `--allow-errors`, and `status` was `ok` at the first query after each.

| Promise | Result |
|---|---|
| P1, P2 | Hold. The injected power loss keeps tmpfs, so for those two hosts it is only a kill |
| P3 | Holds. Only 5 writes were sent to a host after an attach elsewhere had completed, since its export had usually closed by then |
| P4 | Histories cannot show it. **It is met only in part**: `docs/design/rate-control.md` lists the cases that miss it |
| P5 | No write was dropped or refused. Both copies were never lost; `test_refusal.py` and the simulator cover that |

The longest stall on an attached host was 7.2 s, in a partition of 5 s. The recorders also report
stalls of up to 73 s. Each began on a host that lost the volume, and ended when the volume returned
there or the client was killed.

A review of the same changes by a model found no defect in the product. It found one in a test: the
torn checkpoint test claimed to verify the order of the two checkpoint writes, but passed with either
fixed order, because opening the log repairs the torn copy. `TornCopyIsRewrittenFirst` fails for both.

The failover times at 3f0b310 meet every target. The stall without a fault was 9, 45 and 43 ms, where
it had been 7 to 9. The `control-plane` runs took 7 to 82 ms on one machine and 8 to 12 ms on another,
which suggests the machines, but the old commit was not timed beside the new one.

## The check after migration, images and backup

A model that had written none of the product's code repeated the check.

**Layout.** 13 virtual machines with a 2 ms round trip: four hosts, five storage nodes, three etcd
members of which two shared a machine with a manager, and an operator. Eight volumes of 64 MiB had a
client on every host at 300 IOPS. Four were clones of one image, and three used vhost-user-blk. 3% or
10% of the requests had up to 1 MiB. The operator's script and its checks of images and migrations are
not in the repository; the recorder's new options are.

| Run | Commit | Faults | Power losses of the whole cluster |
|---|---|---|---|
| 7 | 020b022 | 44 in 269 s | 4 |
| 8 | 020b022 | 44 in 438 s. Then every etcd member was emptied under load and restored from the oldest backup | 4 |
| 9 | c400e94 | 44 in 511 s | 4 |

The runs share one history. The faults were power losses of one or all hosts, storage nodes and etcd
members; two-way, one-way and partial partitions; pauses, also of managers; disks capped at 20 to 50
IOPS; delay and loss. Meanwhile there were 200 SIGTERM restarts (120 of hosts), 288 forced attaches,
269 completed and 198 aborted migrations, 114 images, 61 drains (33 finished) and 31 backups.

| Promise | Check | Result |
|---|---|---|
| P1, P2, I11, I17; small writes that pass large ones | 1.09 million acknowledged writes, 48,000 of them above 64 KiB, and 1.66 million reads are linearizable | Holds |
| P3 | 568 writes were sent to a fenced host; none was acknowledged or visible | Holds |
| P5, and faults cost only time | No error on the attached host. Four volumes were briefly reported as refused, during partitions or a restart of the cluster | Holds |
| A restarted host repeats the requests in the inflight region | The vhost-user clients never submit a request again | Holds |
| Migration: both hosts read current data, the source never writes after the destination, an abort succeeds only without a destination's write, and the source then keeps its connection | Both clients keep writing, with random pauses | Holds |
| An image is an exact cut within its command, and immutable (I18) | A clone of each image was read on up to two hosts. Its contents count as a read of the source that begins after the latest write that it shows | Holds |
| A clone reads as its image until written, and is independent of other clones | Each clone's history continues that of the image's deleted source | Holds |
| Saved and migrated read caches are never stale (I20) | Clients read every block after each connect | No stale read. Hits were not counted |
| A drain loses nothing | Drains overlapped all other faults | Holds |
| Rollback detection (I21) | Every log, over about 25 power losses of all etcd members | No false report. The emptied etcd was reported within 2 s |
| An old backup restores the current records (I22) | A 13-minute-old file, with operator commands paused | 4 s, no refused volume, no wrong read |
| Capabilities (I23) never refuse a legitimate host for long | The same histories | Holds. Denials were not tested |
| Progress | The longest interval without a successful read was 7.5 s | `ok` about 1 s after run 8, and within 20 s after run 9 |
| One lost device, then any crash, costs only time | Simulator | **Failed** in seed 545272; [fixed since](planned-stop.md) |

The check can fail: it rejected a history with one more acknowledged write, images that lacked one
write from 50 ms before their cut, and a migration with its hosts exchanged. One rule of the script
was wrong at first. It reported three migrations whose destination returned errors, but those came from
that host's previous export, before `volume migrate --to` had returned.

| Finding | Cause | Action |
|---|---|---|
| A manager aborted in run 7, during a partition | gRPC 1.51's retry filter dereferences an empty optional if a stream ends without a status | f7938d5 disables the filter. `test_incomplete_grpc_reply.py` reproduces the abort |
| 30 of seeds 300001 to 450000 failed a drain | The fault injector matched a message that had been reworded | Fixed in c400e94 |
| 6 of them ended with a refused volume | The injector wiped a host 2 to 231 ms after the other copy's planned stop, which is outside the failure model | Fixed in c400e94. All 150,000 then passed |
| Seed 545272, one of 150,000 more, ends with a refused volume | The move opens a fragment from a probe that is up to 2 s old, so its mirror has a device generation that has since been replaced. The destination crashes before it can seal, and I9 believes neither copy | [Fixed since](planned-stop.md): the manager opens no fragment on a process that was replaced |
| Managers suspended a storage shard as slow 154 times, 95 of them in run 7, which capped no storage disk | Not diagnosed. Seven of ten shards were suspended at once after a partition | Open; no error reached a client |

**Not checked:** P4 and the fleet's scale; a real QEMU; a missing sync of `O_DIRECT` writes, which the
injected power loss keeps; lost, old or corrupt devices and full storage, except in the simulator;
a restore with lost nodes or concurrent commands; certificate rotation and the audit log. Volumes this
small rarely filled their dirty budget. Commits after c400e94 were not checked.

## The check after the new write path

A model that had written none of the product's code repeated the check after the binary appends, the
staging of large writes, the back thread, forwarding between replicas and the TLS record layer.
`bench/fault-load` now holds the whole driver except the machine faults.

**Layout.** 13 virtual machines with a 2 ms round trip: four hosts, five storage nodes, three etcd
members of which two shared a machine with a manager, and an operator. In run 11 one host's cache was on
tmpfs. Eight volumes of 128 MiB, with 500 to 20,000 paid IOPS, were offered 1,000 to 8,000 IOPS each at
depths of 8 to 32, which saturated the backend. The caches had 256 MiB, so dirty budgets filled all the
time. Half of the requests went to the first MiB, and 0.5% to 10% had up to 1 MiB. Each client chose NBD or
vhost-user-blk at random, and kept reconnecting for 40 s after its export had ended.

| Run | Commit | Machine faults | Process faults | Forced attaches and detaches | Migrations completed, aborted | Acknowledged writes and discards | Reads | Violations |
|---|---|---|---|---|---|---|---|---|
| 10 | 9e6c366 | 28 in 270 s | 23 | 76 | 43, 19 | 1.35 million, 24 GB | 2.64 million | 0 |
| 11 | 4956abd | 69 in 750 s | 71 | 206 | 122, 45 | 3.71 million, 64 GB | 5.94 million | 0 |

The machine faults of run 11 were power losses of one machine, all hosts, all storage nodes and, four
times, the whole cluster; two-way, one-way and partial partitions, also between storage nodes only;
pauses; disks capped at 50 IOPS; delay and loss. The process faults were SIGTERM, SIGKILL and SIGSTOP
for every role, and emptying one storage node's device.

| Promise | Check in run 11 | Result |
|---|---|---|
| P1, P2, I11, I17 | Every block is linearizable, with 64,000 writes above 64 KiB, 616,000 partial writes and 185,000 discards. The hosts' counters show staged records | Holds |
| P3 | 5,287 writes went to a fenced export; none was acknowledged or visible | Holds |
| P5; faults cost only time | All 80,482 errors came from an aborted migration's destination, or from an export whose ending command had begun. No daemon exited by itself, and `status` was `ok` at the first query | Holds |
| Migration | No write of a source follows one of the destination. An abort leaves no destination's write, and fails no request of the source | Holds |
| I13 to I15 | Every block was read again on another host after a destage | Holds |
| I24 | No request succeeded on any of 320 ended exports, although volumes kept returning to their hosts | Holds. Volume names were not reused |
| I25 | A second `host0` exited with 2 while the first answered. During a partition it superseded the first, which had two volumes under load and then exited with 2. The first was started again later | Holds |

**Stalls.** 164 exceeded 2 s in run 11. In 160 of them, no interval between faults reached 3 s.

| Stall | Cause |
|---|---|
| The other four, of up to 13.1 s with up to 4.2 s between faults, and five of 2.1 to 2.4 s without a fault | All on the volume with 500 paid IOPS and 10% large requests, which asks for many times its rate from a saturated backend. Where the host logged a stage, it was `backend_read`, `dirty_budget` or `fair_share`. That pacing explains their length is inferred |
| 2.1 s without a fault | `dirty_budget`, beginning 1.3 s after a partition had healed |
| 12.1 s | The host that was cut off and superseded |
| Up to 21.9 s in run 10 | Successive faults. In one case a storage device was emptied just after a partition, so destage waited about 5 s for a second replica |

Still open: the managers suspended a storage shard as slow 113 times in run 11, which slowed a storage
machine twice, and 50 times in run 10, which slowed none. No error reached a client.

**The check can fail.** In a history of run 10, one read was changed to be stale, torn, corrupt or an
error, and one export was ended a second early. All five were rejected. `test_fault_report.py` repeats
that for the new rules.

| Way to check a migration | Result |
|---|---|
| Hosts as the checker's sessions, as before | A volume that returns to a host hides a revived export (I24), and errors of an aborted migration's source are excused |
| Chosen: exports as its sessions | A destination's first acknowledged write fences the source. The destination of an aborted migration is fenced from its start |

**Simulator.** Seeds 1 to 100,000 of 4956abd made 88 million requests. Two failed, neither with a wrong answer:

| Seed | Failure | Cause |
|---|---|---|
| 50194 | Every placement group is lost | The injector. Two empty duplicates, which must store nothing, were not partitioned from a third node's clone. They caught up from it, and all three were then destroyed. With that partition the seed passes. The first guess, that the map had dropped replicas with absent devices, was wrong |
| 81479 | A volume stays refused | The owner's link to its mirror is blocked, and a detach seals the fragment at the end of the owner's copy. The injector then removes that device, although the log has one copy, which the failure model excludes. From the log alone, the mirror lacks only unacknowledged records, so a seal at the acknowledged sequence would have survived |

**Not checked on machines:** P4; images, drains, backups and `node abandon`; a real QEMU; lost cache
devices apart from the superseded host; full storage; a missing sync of `O_DIRECT` writes, which the
injected power loss keeps.

**Run 12** repeated the check on d8b68a6, without the supersession: 32 machine faults and 34 process faults in 340 s,
2.05 million acknowledged writes and discards, 3.49 million reads, and no violation. Seeds 100,001 to 120,000 pass.
One finding is open. Capping one storage disk at 50 IOPS for 4 s stalled four volumes for 2.8 to 4.2 s, three of them
in `dirty_budget`. The manager suspended that node three times, yet two volumes stalled until the cap ended.
[suspension-evidence.md](suspension-evidence.md) has the likely cause, and the changes for it and for the false suspensions.

## The check after pipelined destage and the new failure detection

A model that had written none of the product's code repeated the check with the same layout, load and kinds of
faults, but volumes of 256 MiB, so that a host's volumes exceeded its cache. It did not repeat the supersession.
Run 13 included [partial records](partial-records.md), which were removed before run 14. Each run ended with at
least 30 s of load and volume moves without faults.

| Run | Commit | Machine faults | Process faults | Forced attaches and detaches | Migrations completed, aborted | Acknowledged writes and discards | Reads | Violations |
|---|---|---|---|---|---|---|---|---|
| 13 | e15e902 | 40 in 410 s | 33 | 130 | 92, 22 | 2.11 million, 37 GB | 3.35 million | 0, with a longer search for one block |
| 14 | 5e09845 | 37 in 310 s | 32 | 92 | 63, 16 | 1.40 million, 25 GB | 2.61 million | 0 |

No daemon exited by itself, and `status` was `ok` at the first query. The counts of branches below are lower bounds, from
each node's `twinblk_events_total` once a second.

| Promise | Evidence that it was exercised, in runs 13 and 14 | Result |
|---|---|---|
| P1, P2, I11, I17 | 351,000 and 231,000 writes of some sectors; 37,000 and 26,000 above 64 KiB | Holds |
| P3, I24, migration | 921 and 1,128 writes went to a fenced export | Holds |
| P5; faults cost only time | The dirty budget was full 23,000 and 15,000 times. No current export returned an error | Holds |
| I13 to I15 with pipelined rounds | 616 and 303 rounds were pipelined, and 394 and 156 waited for an overlap. Every block was read again on another host after a destage | Holds |
| I7: the seal at the committed end | 15 and 14 uncommitted tails were dropped | Holds |
| I26, in run 13 only | 132,000 partial records, 54,000 reads of them and 33 replays of journaled data | Held. No replica was made unreadable, so the run could not show the loss for which they were removed |
| Only a failing node is replaced | See below | Holds for storage nodes, except just after a partition. **Not always** for mirrors |

**The checker reached its search limit** on one hot block of run 13, and so failed that volume without a verdict. An attach
had begun on the operator's machine, so the clock uncertainty made about 25 requests of the preceding 100 ms concurrent.
A temporary build with ten times the step limit found a valid order after about 10 million steps, for a limit of 8.2 million,
and passed the whole volume. The history and the rules were unchanged, and the committed limit is too.

**The check can fail.** In each run, one read across the edge of a sector write was changed in three ways: either write
replaced the other, or one became zeroes. All six were rejected.

| Stalls above 2 s | Run 13 | Run 14 |
|---|---|---|
| Count; longest | 127; 5.8 s | 78; 6.2 s, across two successive faults |
| Beginning without any fault, all on a volume with 500 paid IOPS that asks for many times its rate | 4, up to 3.6 s | 2, up to 2.2 s |
| A storage disk at 50 IOPS for 4 s, while another storage node was emptied or restarting | Not examined | Twice, on six volumes, up to 4.3 s. In the first case the hosts logged `dirty_budget`, and writes resumed only when the cap ended |
| Power loss of all storage nodes | Once, reads on two hosts resumed 3 s after the last node listened. Three nodes had been suspended for starting 0.2 s after the others. Not diagnosed | |

The third row is the finding of run 12 again. It agrees with I13, since the slow node is then a group's second replica,
but the unpaced copies did not shorten it here. The one cap of run 14 without a second storage fault caused no stall above 2 s.

| Logged suspensions of a shard as slow | Run 13 | Run 14 |
|---|---|---|
| Its disk was capped, or its process had just been paused | 10 | 8 |
| Two hosts could not reach it (intended) | 16 | 8 |
| Up to 1.5 s after a partition had healed (false) | 4 | 0 |
| Without a fault | 0 | 0 |

| Logged seals of an open fragment | Run 13 | Run 14 |
|---|---|---|
| All | 82 | 66 |
| With no fault on either host or between them (false) | 2 | 5 |

Each false seal was `not synced after timeout_ms=150`. Four came within 2.5 s of a fault of other nodes or links, and three
did not. The machines share processors and disks with others, so a real stall of 150 ms is possible; that was not measured.

**Simulator.** Seeds 1 to 145,000 of e15e902 made 125 million requests, with 3.9 million partial records and 883,000 pipelined
rounds. Seeds 1 to 100,000 of 5e09845 made 87 million. None failed.

**Not checked on machines:** the same as in run 11, and I25. `twinblk_simulate --overload` was not run.

## Defects found

1. **A block changed between two reads without a write.** Five of the first 58 cluster tests failed.
   A client closed its connection with a write in progress, and the next connection read the old
   contents and later the new ones. The server ordered that write before later writes, but reads do
   not wait for writes. A new connection now waits until closed ones' writes have finished.
2. **A cluster with host names never started** on machines without a name server. gRPC's resolver
   queries DNS even for a name in `/etc/hosts`, which took longer than every timeout. It now uses
   `getaddrinfo`. No test covers this, since it needs a silent name server.
3. **A rolling restart stopped etcd.** `status` was `ok` while a restarted member was still a
   learner, so stopping the next one left one of two voters. `status` now probes every member.
4. **OpenSSL was cleaned up at exit while gRPC's threads used it.** LeakSanitizer reported it in 1 of
   25 tests, and in 3 of 34 cycles of `cluster up` and `down` with its slow unwinder. The cleanup is
   now disabled, and 63 cycles were clean.

A wrong guess: `the socket already has a listener` after an upgrade looked like a restart race. The
upgrade had crossed the commit that changed which shard holds a volume, so two shards served it. That
run was discarded and repeated from empty disks.

## Tests that assumed a quiet machine

`test_one_restarted_copy_is_not_believed_alone` failed once: the attach succeeded. A stall of 150 ms
had moved both copies away from the owner, and the test killed the owner and one of them. A temporary
patch that delays the local copy of the 267th record by 400 ms reproduced it. The attach was right, but
the product had two faults.

**`volume show` named one of the two remote copies.** It now has `open_fragment_hosts` and `copy_hosts`.

**The volume stayed remote for 30 s,** with twice the network traffic.

| Option | One brief stall | A device that stays slow, over 120 s |
|---|---|---|
| A longer stall timeout for the local copy (not built) | No move | Writes wait beyond the 300 ms that a slow mirror may cost |
| Retry after 30 s | Remote for 30 s | 4 delayed writes (calculated) |
| Retry after 2 s (not built) | Remote for 2 s | About 55 (calculated) |
| Chosen: after 2 s, doubling to 30 s | Remote for 2 s | 7 (simulated) |

The test had paused the manager to keep the copies fixed. That is not enough, since a resumed manager
commits the requests in its sockets. It now kills the manager, pauses the hosts, commits a write to
etcd, reads the copies, and starts again unless they are the owner and one mirror. With
`find_open_fragment_end` changed to believe one restarted copy, both of its cases fail.

Reading the other tests found more assumptions, none of which had failed yet:

| Assumption | Broken by |
|---|---|
| The owner and the mirror have every copy (8 tests) | A local stall |
| A write stays dirty under `--destage-delay 1h` (3 tests) | Any seal, which starts a destage |
| No seal is in progress when the control plane fails (7 tests) | A stall just before; writes then wait for a manager (I8) |
| A replica is still in sync after a destage | An eviction, after a second of silence |
| The measured host of `bench` keeps incoming mirror traffic | One stall: remote owners leave it and have no reason to return |
| A report has statistics, and `health` is `ok` at a given instant | A node that does not answer for 1 s |
| The checker's defective server damages a block that no concurrent or final write explains | The interleaving, in an estimated 1 of 1,000 runs |
| Delivered IOPS and backend capacity are in a range | Any load. `rate_report_test.cc` checks both in virtual time, with narrower ranges |

## Delays that remain

| Fault | Observed |
|---|---|
| The owner's disk is capped at 20 IOPS | The log moves to two other hosts at once, but reads and partial writes take 0.6 to 1.8 s for as long as the cap lasts. The read cache, which stays on that disk, is the likely cause. `ReadTimeoutDevice` was added for this later |
| A storage node falls silent and the dirty budget is about 10 MiB | Writes stall for 240 to 750 ms. With 51 MiB the stall is at most 45 ms |
| Every storage node is down | Partial writes wait for their reads. The recorder's other writes then queue behind them |
