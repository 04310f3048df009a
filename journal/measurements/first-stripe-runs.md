# First measurements on stripes

These are the complete tables from when each feature was finished. The
[manual](../../docs/reference/performance.md) has the current figures. The full host ran on a
32-core AMD EPYC (Zen 3) virtual machine; its latencies are in µs, as p50 / p99 / p99.9.

## Full host

30 volumes offer 60,000 paid I/Os a second over vhost-user in an open loop, with equal incoming mirror traffic, and every
read is verified. The targets for a 4 KiB write on four cores are 60 / 150 / 400, and 80 / 200 / 1,000 at twice the rate. **Both are missed.**

Commit 550dee2 (8+3 stripes on 11 nodes) alternated with 1e356d5 (three replicas on 6 nodes, no encryption, and the same emulated drive added).
Each host has a cache of 4 GiB, a working set of 6 GiB and 3.6 to 4.0 cores in use; a polling thread counts as one core.
The machine was noisy: the hypervisor withheld 17, 42 and 55 CPU seconds from the rounds of 550dee2, and 40, 41 and 4 from the others.

```sh
bench/performance.py full-host --duration 10
```

Emulated, after a warm-up of 60 s, which is long enough for collection to start. 1e356d5 has no collection and warmed up for 5 s, so more of its reads
missed (38 to 39% against 23 to 26%), which favours 550dee2.

| Commit, run | Paid IOPS | 4 KiB write | Write above 16 KiB | Read | Worst window |
|---|---|---|---|---|---|
| 550dee2, 1 | 60,245 | 127 / 848 / 1,720 | 1,450 / 7,406 / 10,224 | 141 / 2,081 / 6,881 | 0.95 |
| 550dee2, 2 | **52,686** | 520 / 7.8 s / 7.8 s | 4,424 / 7.8 s / 7.8 s | 659 / 7.7 s / 7.8 s | 0.005 |
| 550dee2, 3 | 60,244 | 114 / 494 / 1,130 | 1,245 / 5,276 / 7,274 | 124 / 1,532 / 4,981 | 0.96 |
| 1e356d5, 1 | 60,565 | 203 / 154 ms / 258 ms | 2,277 / 146 ms / 259 ms | 203 / 146 ms / 242 ms | 0.95 |
| 1e356d5, 2 | 59,908 | 198 / 1,409 / 3,850 | 2,212 / 9,437 / 14,877 | 215 / 3,293 / 7,242 | 0.96 |
| 1e356d5, 3 | 59,903 | 160 / 778 / 1,597 | 1,769 / 7,995 / 12,911 | 158 / 1,876 / 4,850 | 0.95 |

| Count in those runs of 550dee2 | Result | Target |
|---|---|---|
| Cache bytes written for a guest byte | 3.23 to 3.43 | 2.8: **missed** |
| Device writes for a guest write | 2.24 to 2.75 | 1.5: **missed** |
| Sends for a guest write | 1.42 to 1.84 | |
| Busy share of a shard | 0.68 to 0.91 | |
| Wraps of the dirty budgets in the interval | 4.2 to 4.6 | |

The following runs measure 5 s, and **end before collection starts**. Each cell has the three runs in order.

| Load | Commit | Paid IOPS | Write p50 | Write p99 |
|---|---|---|---|---|
| 120,000, emulated: `--bench-options '--warm-up 3 --rate-scale 2'` | 550dee2 | 51,492; 52,518; 59,067 | About 2 s | 5.9 s |
| | 1e356d5 | 67,099; 66,646; 87,398 | About 2 s | 5.9; 5.3; 3.3 s |
| 60,000: `--medium tmpfs --bench-options '--warm-up 5'` | 550dee2 | 59,753; 59,719; 54,771 | 143; 115; 177 | 131 ms; 81 ms; 1.2 s |
| | 1e356d5 | 59,846; 60,162; 59,847 | 63; 93; 80 | 208; 20 ms; 240 |

So stripes are slower in overload and on tmpfs. The polling floor was 25 to 35 / 45 to 86 / 86 to 131.
The journal has the rooflines of [a shard](../decisions/commit-coalescing.md) and of [the back thread](../decisions/back-thread.md).

One sequential writer over NBD (`sequential --medium tmpfs`) last got 360 to 390 MB/s at commit 6c375a4, against 693 to 812 at 1e356d5.
That was before encryption and the work on the back thread.

## The map

| 8+3, random 4 KiB overwrites of 8 GiB, counted on a fake store | Uniform | Skewed |
|---|---|---|
| Device operations for a write | 0.26 | 0.21 |
| Device bytes for a write | 16.3 KB | 12.8 KB |
| Raw bytes for a live byte, busy and at rest | 2.08, 1.52 | 2.08, 1.52 |

```sh
TWINBLK_WARMUP_COUNT=3 TWINBLK_BLOCK_COUNT=2097152 build/release/stripe_volume_test --gtest_filter='*Cost*'
```

| 2 GiB, skewed 4 KiB requests, counted on a fake store | No snapshot | 1,000 snapshots that hold another 2 GiB |
|---|---|---|
| Device operations for a write | 0.18 | 0.13 |
| Device operations for a read, with cached leaves | 1.00 | 1.00 |

The map's CPU time and leaves grow with all entries, those of snapshots too. Here it took 4 to 22% more CPU time for a write, 28
to 70% more while every commit added a snapshot, and 9 to 25% more for a read, on one core of a busy virtual machine.

```sh
TWINBLK_BLOCK_COUNT=524288 build/release/stripe_volume_test --gtest_filter='SnapshotCost*'
```

## Snapshots

`bench/snapshots.py creation reuse depth diff`, with 3 hosts and 6 storage nodes on tmpfs. All processes shared 3 cores of a busy
virtual machine, so the times are rough. A command's time includes the start of its process; `snapshot list` took 57 to 71 ms.

| Volumes of 500 GB | Median | Maximum | Target |
|---|---|---|---|
| `snapshot create` with a backlog of 2 MB, 50 times | 68 ms | 124 ms | 200 ms |
| The longest write during it (during `snapshot list`) | 1.3 (1.9) ms | 6.6 (9.0) ms | 2 ms |
| A group of 32, of which one is written | 109 ms | 157 ms | |
| The longest write during it (during `snapshot list`) | 2.2 (1.6) ms | 5.9 (10.1) ms | 20 ms |

At about twice that load on the machine, `list` took 103 ms, `create` 160 ms and at most 351 ms, and the longest write 43 ms (20 ms during `list`).
The next figures are from that load.

| | Median |
|---|---|
| A clone of a destaged snapshot; a revert | 150 ms; 185 ms |
| `diff` of 10 blocks, in 1 GiB and in 500 GiB with 1,000 written blocks, and in 500 GiB with 50,000 | 134, 135 and 173 ms |
| `diff` of 10,000 blocks in the same volumes | 170, 231 and 261 ms |
| Live bytes of 1,000 snapshots that each differ in 8 blocks | Exactly 8,000 blocks |
| Uncached reads at queue depth 1 after an attach, with 1,000 snapshots and with none | 1,745 and 2,503 a second |
| Writes at queue depth 1 and their destage, likewise | 4,175 and 5,245 a second |

The last two miss the target of 10%. Their five pairs of runs differed by 8 to 42% for reads, and by -19 to 35% for writes.

## Images

```sh
bench/image_boot.py amplification spread space rate
```

Real processes on tmpfs, on three cores of an AMD EPYC virtual machine under other load; one run. The image has 512 MiB of random data.

A boot is synthetic: 96 MiB of files from 4 KiB to 16 MiB, in a slightly different order for each
clone, with every read verified. The host is cold and has four shards.

| Case | Result |
|---|---|
| Creating the image | 0.55 s |
| Creating a clone | 0.2 to 0.4 s |
| A clone with 1% of its blocks overwritten, over its image | 1.01% with replicas, 1.02% with 3+3, 1.04% with 8+3 |
| Backend bytes for 30 boots at once, over one boot | 0.99 |
| The same, started 50 ms apart | 0.98 |
| The busiest of 18 storage nodes when six hosts read the same 1, 4 and 32 MiB | 39%, 28% and 11% |

A clone and a plain volume read 16 KiB blocks from a backend of 8,000 IOPS. The three cores did not saturate it, and the shares **missed** the weights.
With a backend of 2,000 IOPS and 250 paid IOPS each, they got 961 and 973.

| Paid IOPS, clone and volume | Clone | Volume |
|---|---|---|
| 1,000 and 1,000 | 2,092 | 3,831 |
| 500 and 3,000 | 1,675 | 4,601 |
| 3,000 and 500 | 2,852 | 1,298 |

## Backups

`bench/backups.py`: 320 MiB of random data, 3 hosts and 6 storage nodes, all on tmpfs and 16 cores of a busy virtual machine. The ranges
are of three runs, and include the start of the process. **Backup and restore miss the target of 1 GB/s** at this size, and no larger one is measured.

| Command | Seconds | MB/s |
|---|---|---|
| `backup list`, which is mostly the key derivation that each `backup` command needs | 0.64 to 0.73 | |
| The first `backup create`, which derives the key twice | 1.8 to 2.4 | 140 to 185 |
| The next, after 5,000 random writes of 4 KiB. It stores 761 bytes more than those | 1.3 to 1.5 | |
| `backup verify` of both | 0.71 to 1.07 | 330 to 500 |
| `backup restore` of the second | 2.2 to 3.7 | 90 to 150 |
| `volume import` | 1.3 to 2.2 | 155 to 260 |
| `volume export` of a detached volume | 1.2 to 4.9 | 70 to 280 |

## Cinder

`bench/driver_calls.py cinder`: the median (maximum) of five operations in ms, from the HTTP request to the final status. The other volumes are detached and
unknown to Cinder. All processes shared 16 cores of a busy virtual machine, on tmpfs.

| Operation | 10 volumes | 10,000 | Operation | 10 volumes | 10,000 |
|---|---|---|---|---|---|
| Create | 371 (518) | 311 (375) | Restore | 452 (678) | 406 (505) |
| Attach | 212 (280) | 179 (216) | Delete | 176 (212) | 171 (179) |
| Extend | 246 (270) | 241 (279) | Clone | 457 (509) | 453 (468) |
| Migrate | 480 (489) | 387 (416) | Revert | 228 (304) | 198 (216) |
| Detach | 162 (184) | 138 (191) | Delete a snapshot | 151 (182) | 110 (166) |
| Snapshot | 199 (213) | 211 (283) | | | |

## CSI

`bench/driver_calls.py csi`: the median (maximum) of five calls in ms. The other volumes are detached, and a tenth have a snapshot. All processes shared 16 cores of a
busy virtual machine, on tmpfs. A list returns up to 1,000 entries, and `CreateSnapshot` reads every page of snapshots to check its name. The six calls that report
identity and capabilities take about 1 ms.

| Call | 10 volumes | 10,000 | Call | 10 volumes | 10,000 |
|---|---|---|---|---|---|
| GetCapacity | 21 (33) | 21 (22) | ControllerExpandVolume | 37 (43) | 34 (38) |
| ListVolumes | 7 (9) | 20 (22) | NodeExpandVolume | 73 (93) | 68 (76) |
| ListSnapshots | 7 (9) | 28 (29) | CreateSnapshot | 33 (40) | 42 (45) |
| CreateVolume | 34 (40) | 30 (32) | CreateVolume from a snapshot | 78 (125) | 77 (79) |
| ValidateVolumeCapabilities | 11 (12) | 9 (10) | DeleteVolume | 30 (53) | 23 (57) |
| ControllerPublishVolume | 49 (94) | 35 (40) | CreateVolume from a volume | 134 (135) | 107 (116) |
| NodeStageVolume | 229 (255) | 200 (215) | NodeUnpublishVolume | 13 (16) | 10 (12) |
| NodePublishVolume | 21 (21) | 20 (21) | NodeUnstageVolume | 85 (87) | 75 (80) |
| NodeGetVolumeStats | 7 (7) | 7 (8) | ControllerUnpublishVolume | 75 (80) | 72 (77) |
| ControllerModifyVolume | 40 (50) | 32 (36) | DeleteSnapshot | 21 (25) | 19 (23) |
