# The main job: the baseline, and what it took to hold its rate

Latencies are 4 KiB writes of the full-host profile in µs, as p50 / p99, with two hosts of four shards
on a 32-core virtual machine. `docs/reference/performance.md` has the method.

## The baseline

The tag `baseline` is commit 2b07789, the first that was seen to hold the full-host rate with every
read correct. The cluster ran the profile to its end from 95db157 on, but delivered only 52,500 to
55,700 of 60,000 paid I/Os a second, with a p99 of 3 to 5 s. Three alternating runs on tmpfs:

| Commit | Run 1 | Run 2 | Run 3 | Read p50 | Read misses | Cores per host |
|---|---|---|---|---|---|---|
| `baseline` | 635 / 112,722 | 477 / 2,851 | 414 / 2,507 | 207 to 272 | 46% | 5.2 to 5.3 |
| 3f0b310 | 274 / 3,097 | 389 / 3,850 | 424 / 3,719 | 89 to 134 | 32% | 5.1 |

So the work after the baseline improved reads and the median, and added rate control, but did not
improve the p99. The baseline's two good runs have the lower one.

## Changes

Most were measured while builds overloaded the machine, so only those with figures have a known gain.

| Change | Why | Its own gain |
|---|---|---|
| The backend client runs on a second thread per shard | Destage encrypts and sends each byte three times. That thread later took 24% of a host's CPU samples | Not isolated. It is part of the baseline |
| The first attach chooses the least loaded shard | With `id % 3`, one shard carried 51% of the paid rate (computed) | Not isolated. It is part of the baseline |
| A slow copy is kept if no other host can replace it | Under overload, each volume sealed its fragment and resent its backlog to the same mirror: 317 seals in one run, and 6% of the CPU | The seals stop; the latency was not isolated |
| The local append skips Protobuf, a timer and a second checksum pass | They were about 5% of a saturated shard | One pair of runs: 18,500 to 20,800 writes per core, within the noise |
| A cache device on tmpfs is mapped | `pwritev2` took 27% of the shards' time, spinning or sleeping on the file's inode lock | One pair of runs: 8,323 / 513,802 to 672 / 113,246 |

The mapping was first rejected for a torn sector, a late hangup and `SIGBUS`
(`device-submission.md`). The log checksums whole pages and never rewrites a live one, so it tolerates
the first; a handler turns the last into a failed device; the late hangup remains, on tmpfs only.

## What did not help

| Experiment | Result |
|---|---|
| Default allocator settings | 256 / 5,898 |
| Transparent huge pages for the heap, and no purging | 317 / 145,752 |
| No purging | 291 / 20,054 |
| Half the rate | 111 / 2,998 and 126 / 4,030 |
| Pinning each thread to a core | Run-queue waits fell from 30% to 3% on an overloaded machine; the rate still did not hold |

## Wrong guesses

- **"Reserved cores give clean measurements."** With 12 cores overloaded, threads on the other 20 waited
  30% of the time while cores idled, and the hypervisor stole up to 10%. Many figures for the
  rate controller and the disk were misleading for this reason. Measure on an idle machine.
- **"A memory copy is free, so tmpfs shows only the software."** The inode lock serialized four
  share-nothing shards.

## What is left

At the full rate the shards are about 88% busy, so requests queue. The profile is flat: copies 18%,
`recv` 13%, `sendmsg` 10%, page faults of the mapping 6%, and the rest spread over about twenty
allocations and coroutine frames per write. The p99 is still 3 ms at half the rate, and its cause was
not found then; `shard-scheduling.md` continues from here. The ideas at that time:

- A 4 KiB write waits for the large writes before it in its volume (I2), which is about 5% of them by
  calculation. Feeding large writes in small records, and letting small ones that do not overlap pass
  them, would shorten that wait.
- Each destage round is followed by a burst of read cache updates on the shard's thread.
- vhost-user would remove the Unix socket and one copy.
