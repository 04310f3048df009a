# Commits in flight, the sync method, and what sets the latency on a disk

## Problem

On a disk, the full-host profile's write p99 was many times the floor's. The suspects were the number
of syncs (each stream of each shard syncs by itself, and so do trims, summaries and checkpoints), the
sync method, and the read cache's unsynced writes, which every flush must drain.

## Method

Two hosts with four shards and 2 GiB caches on one ext4 disk (virtio, one queue, write-back cache, no
FUA), storage nodes on tmpfs, 20 of 32 virtual cores. The load is `twinblk bench --single-host` at a
fraction of the full-host rate, or `--profile simple` for depth 1. Builds and other clusters shared the
machine (load average 35 to 70) and the disk: between runs the floor's p50 ranged from 271 to 4,205 µs.

Consecutive runs could therefore not be compared. A temporary build switched between the variants every
125 to 200 ms within one run, at least eight times each, and binned the latencies by variant. Figures
are 4 KiB writes in µs, as p50 / p99. Compare them only within a column. Two equal variants in one run
gave 5,890 / 27,245 and 3,901 / 31,554, so a difference below about 40% needs several columns to count.

In runs A to D the hosts did not poll, because the cluster had been configured on fewer cores. In the
first table, the read cache had 16 writes in flight in A and C, and two in the others.

## Commits in flight, and `O_DSYNC` against write plus flush

| Variant | A: rate 0.25 | B: rate 0.5 | C: depth 1 | D: depth 1 | E: rate 0.5 |
|---|---|---|---|---|---|
| Floor | 439 / 3,843 | 380 / 1,553 | 328 / 1,798 | 343 / 1,983 | 318 / 1,107 |
| 2 in flight, `RWF_DSYNC` (kept) | 2,559 / 10,695 | 2,337 / 15,062 | 767 / 6,870 | 568 / 2,816 | 5,590 / 19,517 |
| 1 in flight | 3,230 / 11,547 | 2,627 / 20,731 | 820 / 5,088 | 589 / 2,842 | 4,897 / 23,217 |
| 4 in flight | 2,466 / 10,545 | 2,156 / 22,119 | 765 / 5,438 | 565 / 2,579 | 4,525 / 21,196 |
| Write, then `fdatasync` | 3,372 / 16,135 | 2,818 / 14,133 | 1,035 / 6,378 | 681 / 3,831 | |
| One stream for all sizes | 1,872 / 10,576 | | 818 / 6,182 | | |
| No sync at all (diagnostic) | 1,335 / 7,099 | | 508 / 3,854 | | |

- Write plus flush has a 20 to 35% higher p50 in all four runs, and costs each host 0.4 more cores
  under load, because `fdatasync` always runs in an io_uring worker.
- One commit in flight has a 12 to 26% higher p50 in two loaded runs of three. Four are no better than
  two beyond the noise, and issue 23 to 58% more synced writes (B: 3,717, 5,926 and 8,529 a second).
- One stream won run A, but not on a quiet disk (531 against 528). It would put small writes behind
  another volume's 1 MiB batches, so the two streams stay.
- On tmpfs a small commit completes inside its system call. One, two and four in flight and write plus
  flush used 2.66 to 2.79 cores at rate 0.4, and the noise hid any difference in latency.

**Wrong guess: too many syncs.** Even without any sync, two thirds of the p99 remained, and the variant
with the fewest syncs was not the fastest. Of a host's 3,700 to 15,000 synced writes a second, trims
cause at most 300, and summaries and checkpoints 45 to 130. The kernel already
merges concurrent flushes, so a flush shared between shards was not built.

Fewer shards also mean fewer syncs. These are consecutive runs of 4 s on separate clusters:

| Rate | Shards | Runs | Cores of the loaded host |
|---|---|---|---|
| 0.25 | 4 | 803 / 21,627; 676 / 13,959; 762 / 13,304 | 4.1 |
| 0.25 | 1 | 108,528 / 989,856; 745 / 3,244 | 1.3 |
| 0.5 | 4 | 1,483 / 29,491; 3,080 / 20,447; 2,310 / 31,850 | 4.4 |
| 0.5 | 2 | 1,475 / 20,054; 2,163 / 234,881 | 2.4 |

The medians agree, but each smaller count had one run with a long stall, of unknown cause. The default
stays. The one run with a p99 of 3,244 is worth repeating on an idle disk.

## The read cache's writes

At rate 0.5 the read cache wrote 16,000 scattered runs a second (121 MiB/s), twice as many operations as
its host's log. They come in bursts, after each destage round, with 16 in flight for each shard.

| Cache writes in flight per shard | A | B | E | F: rate 0.5, quiet disk | Separate clusters, rate 0.5 |
|---|---|---|---|---|---|
| 16 | 2,559 / 10,695 | 7,049 / 23,098 | 17,253 / 55,772 | | 1,556 / 9,830; 1,393 / 6,652; 2,097 / 76,546 |
| 2 (chosen) | 1,929 / 9,644 | 2,337 / 15,062 | 5,590 / 19,517 | 946 / 6,721 | |
| 1 | | | 4,520 / 20,542 | 723 / 4,956 | 897 / 19,399; 1,278 / 4,014 |
| 0 (diagnostic) | | | | 528 / 16,559 | |

Switching overstates the gain in B and E, because the variant with 16 also wrote the backlog of the
others. The separate clusters have no such bias: the p50 falls by 8 to 42%, the p99 is noise, and the
miss rate stays at 27%. In F, whose floor was 271 / 554, the median p99 of the intervals was 3,437 with
two cache writes, 4,709 with one and 2,091 with none.

A limit of one lets a sequential reader outrun its read-ahead (`SequentialStreamIsReadAhead` then makes
430 backend reads, against a limit of 300), so the limit is two. A device that cannot keep up skips
fills, which costs hits instead of write latency.

## Polling

| Hosts | F: rate 0.5 | Cores | Depth 1 (floor 275 / 799 before, 313 / 918 after) | Cores |
|---|---|---|---|---|
| Sleep | 1,267 / 17,225 | 2.6 | 512 / 2,344 | 0.4 |
| Poll for 500 µs (kept) | 946 / 6,721 | 4.4 | 320 / 721 | 1.0 |
| The same, away from the core of the disk's interrupt | 959 / 5,646 | 4.4 | 331 / 626 | 1.0 |
| Poll for 3 ms; F without cache writes | 497 / 4,296 | 4.4 | 299 / 668 | 1.0 |

The guess that polling shards delay the kernel's completion workers was wrong.

## Result

The disk's queue sets the p99. Both copies and the read cache share it, so the full rate needs about
1 GB/s of writes, and fio reached 0.94 GB/s with synced 64 KiB writes when the disk was quiet. The floor
measures the same disk while it is idle. A p99 of twice that floor was not reached at any rate tried.

One run of each with the chosen settings, on the busy disk:

| Load | Floor before and after | Result |
|---|---|---|
| fio at depth 1 (`bench/performance.py floor depth-1 floor --medium disk`) | 427 / 2,691; 520 / 3,412 | 489 / 3,949 |
| Full host at rate 1, 4 GiB working set, 12 s | 782 / 7,197; 606 / 2,627 | 27,132 / 3,187,671 |

At the full rate the disk was saturated. The host completed 99.5% of the offered load, with seconds of
backlog at times, and the read cache, whose fills were mostly skipped, missed 56% of the reads.

## Write amplification

Temporary counters in `FileDevice` gave the bytes written to a cache device for each guest byte:

| Load | Log, for each copy | Read cache, owner only |
|---|---|---|
| Full host at rate 1, saturated disk | 1.03 | 0.16 |
| Full host at rate 0.5, disk | 1.13 to 1.27 | 0.72 to 0.79 |
| Full host at rate 0.5, tmpfs | 1.37 | 0.87 |
| 4 KiB writes at depth 1 | 2.01 | 0 |

The excess in the log is one header page for each batch, so it falls as the device gets busier. A
512-byte header would give 1.13 at depth 1, but needs a new format and a device with 512-byte sectors.
It was not built.
