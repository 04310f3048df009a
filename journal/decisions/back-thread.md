# The back thread at a full host's rate

## Problem

[A full host fell behind](../bugs/full-host-falls-behind-on-stripes.md). A profile showed that the back thread was out of CPU time, and not
waiting for pacing: it polled for a few percent of its time. No function had a tenth of the rest.

The first runs also understated the load. Collection starts once the guests have overwritten half of the working set, after
about 13 s, which is when those runs ended. It then copied about 0.7 blocks for each destaged one, from victims that were over 75% live.

## Roofline

60,000 paid IOPS write 315 MB/s, of which 250 MB/s remain after overwrites within a commit, and miss 5,000 times a second.
The costs are from profiles and a microbenchmark on a Zen 5 virtual machine with loopback TCP.

| Step | µs for each 4 KiB | Cores without collection | Cores at 50% garbage |
|---|---|---|---|
| Verify a block in memory; 0.14 µs in the processor's cache | 0.7 | 0.04 | 0.08 |
| Encode 8+3, and checksum the parity | 0.5 | 0.03 | 0.05 |
| Encrypt, 1.375 times | 1.0 | 0.08 | 0.15 |
| Send, 1.375 times; a third is the receiver's wake-up | 2.0 | 0.17 | 0.30 |
| Receive, decrypt and verify a victim's page | 2.0 | | 0.12 |
| The map: 64 merged entries, and the overlays | 1.0 | 0.06 | 0.11 |
| A read miss, at about 35 µs | | 0.18 | 0.18 |
| Sum, without calls, buffers and the event loop, which add a third | | 0.56 | 0.99 |

So one core cannot collect down to 50% at 60,000. At 120,000 it cannot even destage, and the shards have no time to spare at that rate.
A commit of a production cache spans 10 s instead of 0.3 s, so fewer blocks remain there; that was not measured.

## Changes

Shares are of the back thread's samples, in single runs on a busy machine. Changes that were profiled together are in different functions.

| Change | Before | After |
|---|---|---|
| Verify a destaged block once, in the encoder, instead of twice | 8.2% | 4.5% |
| Prefetch the start of the next scattered block; the whole block gains no more | 0.87 to 1.02 µs | 0.70 µs |
| Copy a leaf's unchanged entries in runs, and write varints without `push_back` | 11.9% | 8.6% |
| Send each encrypted slice before another connection encrypts one: the kernel's copy | 4.1% | 1.9% |
| A larger heap of huge pages: page faults during collection | 3.6 to 5.5% | 0 |
| Slices of 252 KiB for units below 512 KiB too: wake-ups, at a fifth more bytes | 9.9% | 9.6% |
| Victims' pages are neither concatenated nor sorted in one turn; replaced leaves leave the cache | Not measured alone | |

**Victims.** The score used the age of a stripe's data, which grows without bound, so cold stripes were copied while nearly full.
These are copied blocks for each destaged one in a model of one volume, at 50% garbage, after 12 to 24 overwrites. `u` is the live fraction.

| Score | Uniform | Nine writes in ten to a tenth | Zipf 0.99 |
|---|---|---|---|
| (1 − u) / u × the data's age | 0.78 | 0.40 | 0.97 |
| 1 − u | 0.69 | 0.90 | 0.91 |
| **(1 − u) / u × the stripe's age** | 0.69 | 0.33 | 0.77 |
| (1 − u)² / u × the stripe's age | 0.69 | 0.38 | 0.76 |
| The optimum for exponential decay | 0.69 | 0.33 | 0.78 |

All of that but the heap still served only 43,100 to 49,000 paid IOPS on an idle machine, measured after 22 s of load: the
thread sent 470 MB/s and received 230. Storage nodes that poll, and so need no wake-up, added 6 to 8%.

**Collection waits for CPU time.** A paid rate is a promise, and 50% of garbage is only a cost, which is nothing while the space is unused. So
a round now starts only while the thread is under 80% busy, until the garbage reaches 150%. That limit falls to 10% with the allowance.
A writer above its paid rate does not get it, so it cannot take more space by saturating the thread. The cost is up to 3.4 raw bytes for a live byte
of such a host's volumes, instead of 2.1.

With that, one run on a busy machine, after 45 s of load, served 53,300. The thread sent 463 MB/s, received 157 and was still saturated.
The garbage takes about 40 s to reach its limit, so **a run with a shorter warm-up pays for little collection** and is not in steady state.

That deferral was later replaced by [an allowance for each volume](garbage-allowance.md).

## Fair slices

The guess was that an overloaded host lacked only CPU time. Temporary timers around each commit showed that the time also went to the wrong
volumes. Background slices ran in FIFO order, so each waiting task got an equal share. A checkpoint yields once for each leaf, so the largest volume's
took 6.4 s, its commits waited for it, and its shard was 18% busy. The 16 smallest volumes kept about their whole rate, and they cost the most for each byte:
with a 4 GiB cache a commit of theirs has 210 blocks, which is an undersized stripe that collection must copy.
`SliceScheduler` now orders slices by paid rate. The simulator has no CPU time and does not enable it, so only unit tests and real processes run it.

Each row is **one run** of 8 s on a dedicated 32-core Zen 3 machine, with the timers, on the emulated drive. The first four rows add one change each.

| Variant | Served of 120,000, after 40 to 50 s | Write p50 / p99 at 60,000, after 45 to 55 s | Kept |
|---|---|---|---|
| FIFO order | 53,339 | | |
| Fair slices | 61,004 | | **Yes** |
| A busy thread defers checkpoints (630ce744): 775 leaves a second instead of 1,327 | 61,476 | 126 / 700 | No |
| Storage nodes poll (5bdf1aba) | 69,971 | 223 / 1,434 | No |
| That, with a cache of 6 GiB and a working set of 9 GiB: no undersized commit | 66,123 | 170 / 1,212 | No |
| That cache, six shards, two back threads, and sleeping storage nodes on 8 shared CPUs | 89,472 | | |

Polling saves the host a wake-up for each request, which only loopback charges to the sender. But it keeps five more virtual CPUs busy. The hypervisor withheld
18 to 24 CPU seconds from those runs at 60,000 and 1 from the other, so their latency may be its doing.

One profile at 60,000, on a busy machine with `dirty_fraction = 0.35` and 35% read misses, gives the thread's shares: 29% in the kernel's sends, 16% to
encrypt them, 11% to start reads and stage blocks, 10% to encode, 9% to receive and 9% for checkpoints. It makes about 8,000 sends a second, most of them small.

That fraction does not give whole stripes: the log's total limit holds the smallest commits to 290 blocks. They need a cache of about 20 GiB, and a working
set above that does not fit in memory twice at 3.4 raw bytes for a byte. On 16 CPUs the storage nodes get four and need five, so they are the limit there:
a host served 36,000 of 60,000 with its back thread a third idle.

`--rate-scale 2` used to leave the paid rates at 60,000, so earlier figures for 120,000 are of volumes at twice their paid rates.

## Tried and not kept

Writes in transit make the digests of a busy group differ, and the listings that follow took about a quarter of a storage node's CPU time.
Listing only when a difference repeated, or after four comparisons, cut the user time outside TLS and checksums from 0.13 to 0.07 cores
for each node. It also changed the simulations' schedules, and two rate tests then missed their limits. Whether it was the cause was not established.

## Not built

| Idea | Estimate |
|---|---|
| Storage nodes collect among themselves | Removes the roofline's last column from hosts |
| A storage node computes the parity | A fifth of destage's time on the host, for more traffic between storage nodes |
| Encode and send a few rows at a time, while they are in the L2 cache | Up to half of the encryption's time; a unit's checksums would have to follow its pages |
| Confirm each stripe once, instead of at every root update while its batch is open | 1.4 to 2 confirmations for each stripe become 1 |
