# Sequential writes, deep queues and the disk

## Problem

One sequential writer got 354 MB/s on tmpfs and 218 MB/s on a disk. fio at depth 32 got 40,800 IOPS, or
16,878 with the storage nodes on the disk too. The full host's write p99 on a disk was 4 to 8 ms.

## Method

Two 32-core virtual machines: an idle one (A), and a development machine (B) whose builds were suspended
for each run. B's cores and wakeups are faster, and its disk is slower. A was a new instance for each
series, so compare figures only within a table. A temporary build switched between variants while the
cluster ran, and alternated them. Threads were pinned. Latencies are p50 / p99 in µs.

## Rooflines

| Limit | Measured with | Result |
|---|---|---|
| The client | fio against `nbdkit null` | 1.94 to 2.0 GB/s; 101,000 to 122,000 IOPS at depth 32 |
| One thread that sends TLS over loopback | Three times the sustained destage rate | 1.1 to 1.3 GB/s on A, 2.0 GB/s on B |
| Two synced sequential copies on the disk | `bench/performance.py device-limit` | 981 and 1,260 MB/s on A |
| 32 blocks in flight on two copies, no software | fio, two jobs of synced 64 KiB writes at depth 2 | 395 µs, equal to 65,000 IOPS, on B |
| Scattered writes | fio, 4 KiB, a sync every 512 | 71,000 a second on B: 23,600 guest writes, before the log's share |

So ten times Ceph (65,000 IOPS) is what the disk gives without any software, and four times Ceph with
everything on one disk (26,000) is more than three in-place replicas can get from it.

## One sequential writer

**Wrong guess: a pacer or a window limits it.** The shard's thread was saturated, at about 1 ns a byte.
A fifth of that was page faults of the tmpfs mapping, which prefaulting has since removed. Of the rest,
39% was encrypting and sending to the mirror, 21% receiving from the guest, 8% checksums and 6% the
copy into the log. Doubling the uncommitted bytes or the memory for recent data, or starting destage
earlier, all stayed within 600 to 730 MB/s on tmpfs (A).

A volume that has written 16 large records in a row now uses a connection that runs on another thread
(`create_threaded_network`). Other traffic stays on the shard, because the thread costs two wakeups.

| MB/s | On the shard | On its own thread |
|---|---|---|
| tmpfs, B, 400 MiB | 1,078; 1,116; 1,226 | 1,503; 1,407; 1,520 |
| tmpfs, A, 1 GiB, one CPU for both helper threads | 736; 756 | 775; 838 |
| Disk, A, 1 GiB, likewise | 657; 607 | 726; 791 |

On A the gain was small because destage starts within the run and took half of that CPU. A pinned host
now has at least two. With them, later series on A gave 1,095 to 1,186 MB/s on tmpfs (781 to 845 while
the hypervisor was short of CPU) and 927 to 1,089 on the disk. That is the limit of one sending thread.

The first pass on a new cluster is slower, 469 to 930 MB/s. The likely cause is that these machines return
free memory to the hypervisor, so that the heap's growth is expensive; creating 24 GiB on tmpfs once took
more than 50 s.

### Beyond the budget

The backend thread sends each byte three times and is 96% busy. A quarter of its time went into waking
the storage node for each 63 KiB. A worker thread now sends a backlog of 512 KiB or more in slices of
252 KiB, which halved that share: 396, 362 and 390 MB/s became 420, 380 and 437 on A. `SO_RCVLOWAT` on the
receiver had a similar effect, but needs two more system calls for each message. Spreading the
replicas over several threads should give up to three times the rate, and was not built.

Destage rounds also changed, without a measurable gain of their own in these runs:

- A round holds up to 1,024 paid I/Os instead of 4 MiB, so a sequential one reaches more storage nodes.
- It looks each record up twice instead of three times, and no longer sorts in one step.
- Records that have left memory are read from the local log in runs, with one checksum pass instead of
  two. This matters only when the backlog exceeds 128 MiB.

### Huge pages for `O_DIRECT`

The disk takes physically contiguous memory much faster. Four threads of synced writes on A, two runs:

| Write | Scattered pages | One huge page |
|---|---|---|
| 68 KiB | 324 and 319 µs | 277 and 276 µs |
| 256 KiB | 557 and 522 µs | 372 and 364 µs |
| 1 MiB | 2.3 GB/s | 4.7 GB/s |

Commit 495646c therefore copied writes into huge pages. At the same time the heap moved to huge pages,
which gives large records the same benefit without a copy. Sequential writes were then 726 and 791 MB/s
with the copy and 820 and 883 without, and depth 32 did not change, so commit 8eed914 removed it.
The heap later left huge pages again (`shard-scheduling.md`), so the copy may be worth restoring.

## Depth 32 on a disk

**Wrong guess: 40,800 IOPS is the memory for recent data divided by the destage delay.** The numbers
matched for 32 MiB, but each shard has 128 MiB. No variant left the noise (A, thousands of IOPS):

| Variant | Series 1 | Series 2 |
|---|---|---|
| Two commits in flight (kept) | 39.7; 39.7; 41.4 | 40.1; 39.4; 39.1 |
| One | 40.9; 41.7; 41.8 | |
| Four | 40.2; 43.2; 40.3 | |
| One, and more only for 256 KiB that wait | | 40.3; 38.0; 44.0 |
| The same, holding a commit while records arrive within 25 µs | | 39.7; 40.2; 41.6 |
| The same, within 50 µs | | 39.6; 37.6; 37.3 |

A trace on B (46,000 IOPS) shows why. A commit takes about 250 µs and carries 7 or 8 records. A write also
waits for a free commit, for the slower copy and for earlier records. More commits in flight shorten that
wait but queue at the disk's flush, and cost more system calls on a shard that is already mostly busy.

Three alternating runs of commits 94799b4 and 77b562b, which span this entry's changes and others, gave
38.7, 32.8 and 37.4 against 39.5, 36.5 and 38.9. Only the p99 moved: from 2,343 to 2,900, to 1,384 to 1,499.

With everything on the disk, rounds of 4,096 writes or one commit in flight gave the same 15,700 to
18,300 IOPS. Only a chunk store that redirects writes could reduce the three scattered writes.

## Latency on a disk

At depth 1, letting a trim wait for the next commit instead of its own changed nothing: the p99 was 544
to 552 without and 536 to 569 with it. A synced write of 8 KiB takes as long as one of 4 KiB (218 µs on
B), so a smaller batch header would save only wear.

Full host on A, 4 KiB writes, one run for each figure, all with the copy into huge pages:

| Variant | Series 1, 2 s | Series 2, 3 s | Read misses in series 2 |
|---|---|---|---|
| Unchanged (kept) | 1,720 / 4,948 | 1,343 / 2,736 | 33% |
| One commit in flight; in series 2, more for 256 KiB that wait | 1,376 / 2,654 | 1,327 / 2,966 | 33% |
| One stream for all sizes; in series 2, with the row above | 1,499 / 2,966 | 1,294 / 2,621 | 33% |
| Read cache writes in the idle I/O class | 1,221 / 2,277 | 1,278 / 2,785 | 40% |
| All three | 1,180 / 2,146 | 1,311 / 10,813 | 36% |

Series 1 looked like a factor of two, and series 2 showed that its first row was noise. The idle class
only starves the cache. By the limits above, two copies of 300 MB/s, the cache's scattered writes and the
syncs together keep this disk busy all the time, while the floor measures it idle.

## Bursts on the shard's thread

A temporary build timed each resumption of a coroutine under the full-host load on B. Starting a
round, and the step that hands it to the backend, exceeded 30 µs in 7% and 4% of their resumptions. Each
step of a round, a segment's summary and the periodic inspection of the copies now wait until no request
does. Afterwards, 1.1% of the resumptions of destage, cache updates and trimming exceeded 30 µs, interrupts
included; the first run was on a busier machine, so the two are not strictly comparable. The read cache's
copy of a round's extents was divided into slices after that measurement.

## Memory

An own record takes 35 bytes in the dirty index, and every record 28 in the log's. With a 2 TB device,
budgets full of 4 KiB records would need 4.3 GB (computed), beside the read cache's 4.1 GB. A budget now also
limits the number of records, to one for each 64 KiB (`compute_record_limit`), so that
`host_memory_benchmark` measures 4.65 GB in all. The price is that scattered 4 KiB writes can use only an
eighth of a large budget: 25 GB of data for the host. Shrinking the read cache's index while the log grows
would avoid that, and was not built.

## Unusual sizes

`bench/wide.py` on B under load, against nbdkit's memory plugin, which neither syncs nor replicates:

| Operation | twinblk | nbdkit |
|---|---|---|
| Random 512 B writes at depth 1, cached blocks | 10,569 IOPS | 46,687 |
| The same on blocks that only the backend has | 1,639 IOPS | 47,832 |
| CloudPhysics trace at depth 32, cold | 272 MB/s | 1,085 |
| 32 MiB writes, beyond the budget | 288 MB/s | 1,380 |
| Discarding 500 GB; then its destage | 98 ms; 630 ms | 160 ms |
| Commands with 300 volumes, of which 31 ms start the program | 77 to 118 ms | |
| 32 MiB writes and cached reads on two cores | 420 and 1,577 MB/s | 1,805 and 2,569 |

The largest gap is the partial write to a cold block, which still needs the format change that
`partial-writes.md` describes. The trace and the large writes are probably limited by destage.
