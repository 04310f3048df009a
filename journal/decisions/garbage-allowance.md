# A garbage allowance for each volume

## Problem

All volumes had one allowance: 50% dead pages for each live one, falling to 10% between a raw fill of 60% and 85%. While the back thread was busy, collection was
[deferred up to 150%](back-thread.md). On real processes, at commit 38b6b234:

- Random overwrites at 60% and 80% full ran at 20% and 14% of their rate at 30% full, with stalls of 0.7 s, and writes stopped at 81%. "Full" is live data over the capacity after parity.
- At 60%, collection gave way to a destage that was waiting for it, until that had written nothing for 400 ms.
- A full host served its rate until the deferred garbage reached its limit, and then fell behind.
- Each detach rewrote the volume down to 10%: 1.3 to 1.6 backend bytes for a live byte.

## Design

**The square root.** At the allowance `a`, collection copies about `1 / (2a)` blocks for each overwritten one. With `w` writes a second to `L` live blocks, the sum of
`w / (2a)` for a given sum of `a × L` is least if `a` is proportional to `sqrt(w / L)`. So a volume keeps one number, its written blocks with a time constant of 4.8 hours, and its
allowance is the root of that over its live blocks. That one constant gives both intended points: 100% for a full host's 4.1 TB at 250 MB/s, and 20% for a volume that takes five days.
No format stores the number. A new holder derives it from the garbage that it finds, so a restart does not cause a rewrite.

**The free space** scales all allowances, from 1 at an eighth of the capacity above the margin down to an allowance of 3%. Hosts compute it again from the drives' responses, like their share,
so it also falls between reports and without managers. The earlier field remains for hosts of release 0.1.0, with half the value.

**Estimated overwrites.** Only a checkpoint finds dead pages, so the garbage seemed to jump at each one. The holder now assumes the overwrite fraction of the last interval. The first four
stripes of an interval are ignored, so this changes nothing for volumes below about 1 GiB.

**The throttle.** Above its limit destage used to get half of what collection freed, and below it everything, so it alternated. It now gets what remains below the limit, or that half if it is more.

**A detach** still collects down to 10%. Commit 98acf307 kept the garbage, and the managers granted a lease for it once the allowances fell. That
[weakened a promise](../bugs/retained-garbage-fills-cluster.md), and was removed. No rule of commits, fences or deletion changed, so no model was checked again.

## Device costs

These are counts of `StripeCostTest`, for a volume of 1 GiB after one overwrite, so they do not depend on the machine. Cells are device bytes for each guest write.

| | Uniform | Skewed | Raw bytes for a live byte, uniform |
|---|---|---|---|
| 38b6b234, after three overwrites, from [the earlier entry](stripe-collection.md) | 16.9 KB | 12.3 KB | 2.09 |
| The new policy, limited to 50% | 15.7 KB | 8.7 KB | 2.07 |
| And checkpoints after 1/32 of the live blocks instead of 1/64, with filled last stripes | 15.3 KB | 8.0 KB | 2.06 |
| And 100% | 10.2 KB | | 2.75 |

The first row has another warm-up, so it is no exact comparison. 1/16 was not taken: at production sizes the timer of five minutes and the 40 records come first, so only a scaled-down benchmark would gain.

## A filling cluster

One volume overwrites 4 KiB blocks at depth 64, on 11 drives of 1,536 MiB with 8+3. Cells are writes a second, and the longest write. **The targets of 50%, 25% and 100 ms are not met reliably.**

| | 30% full | 60% | 80% | 90% |
|---|---|---|---|---|
| 38b6b234, an earlier study | 51,700 | 7,700 to 11,400; 0.7 s | 5,600 to 8,600 | Stopped at 81% on drives of 768 MiB |
| 38b6b234, a busy machine | 34,400; 41 ms | 14,200; 63 ms | 10,500; 81 ms | |
| Only without the yield, a busy machine | | 16,800; 215 ms | | |
| The allowances too, a busy machine | 53,100; 29 ms | 31,000; 53 ms | 12,400; 160 ms | 3,000; 438 ms |
| All changes, a busier machine | 52,400; 24 ms | 15,800; 112 ms | 9,700; 232 ms | 3,500; 158 ms |
| **All changes, a dedicated 32-core machine** | 66,000; 19 ms | 17,000; 176 ms | 8,300; 151 ms | |
| **The same, a second run** | 72,600; 11 ms | 38,100; 69 ms | 11,600; 216 ms | |

Each cell is one run of 18 or 25 s, and the busy machine's load varied, so those rows show little. The bytes are steadier: at 80% the host writes 4.9 to 6.5 and reads 3.2 to 4.3 backend bytes for a guest byte, against 8.9 and 5.2.

What stands in the way: the back thread is only 28 to 71% busy in the slow runs. One volume's rounds are serial (read, write, commit, rank), no round runs during a checkpoint, and destage gets its credit in steps of eight
stripes. The slow runs at 60% are those in which collection counted as behind, although destage never waited for credit; why they are slow was not found. On such small drives the host's share is also only about 29 MB.
Next to try: read the next round's victims during a commit, and spend the credit evenly over time.

## A full host

`bench/performance.py full-host --duration 10 --bench-options '--rate-scale 1.5'` offers 90,000 paid IOPS to a host with one back thread. Three alternating runs on a dedicated 32-core machine:

| | Served | Copies for a block | Raw bytes for a live byte | Raw growth for a written byte |
|---|---|---|---|---|
| Before | 51,500; 57,600; 23,300 with 7.5 cores withheld | 0.29; 0.30 | 3.83; 3.88 | 0 |
| After | 56,000; 58,900; 48,500 | 0.54; 0.53; 0.57 | 3.18; 3.19; 3.19 | −1.1 to −1.3 |

**The policy alone does not raise a saturated host's rate.** It serves about the same with a sixth less space. These runs had not settled: the raw space was still falling after 60 s, so the garbage had overshot, and the
window paid for that. The cause is unknown. The limit allows 16 stripes for each volume, which is much for volumes of 200 MB, and it is enforced only during rounds.

## Wrong guesses

- That the exact signal "destage waits" could replace the gap of 400 ms. Destage also waits for a round's commit, so `RandomOverloadTest/22` missed in 7 of 12 seeds. Filling the last stripe of a shortened round
  added to that. With both undone it misses in 2.
- That a higher allowance is never slower. Volumes of 32 MiB then start rounds only by their count of undersized stripes, and stay at 23 to 28, where commits are spaced: `OverloadTest/Backend` missed in 4 of 12 seeds. Earlier checkpoints
  made that worse. A volume below 16 stripes now keeps the former 50%. That avoids the case, and does not remove the coupling of the spacing to that count.
- That the holder after a detach is the one that wrote. A detach takes a new lease, so the first rule, "keep the garbage if this lease has written", still rewrote the volume.
- A cap on the count of written blocks at twice the live ones lost the writes that were staged and not yet committed.

## Costs

Busy volumes take 2.75 raw bytes instead of 2.1 also on an idle thread, so drives reach their warning sooner, and a rebuild in a cluster of such volumes may have to wait for collection. A freshly filled volume counts as busy,
so a discard leaves up to 100% of garbage until the volume is idle for five minutes. An overlay has up to twice as many entries, within the same limit of two million.

## Simulation

The simulated hosts now run `SliceScheduler`. `NearlyFullFaultTest` injects random faults while volumes collect at allowances of 5 to 40%; `TWINBLK_NEARLY_FULL_SEED_COUNT` sets its number of seeds.

Of 360 seeds, 358 passed. In two, the setup filled the cluster completely and left under 3% of garbage, so the test's wait for a first round expired before any fault. It now requires a round by its end instead,
and both pass. The intended 20,000 seeds were not run; one takes about three CPU seconds.
