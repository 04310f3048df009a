# The delay before destage

## Problem

A block that is overwritten before its record is destaged never reaches the backend, and larger rounds
share more syncs. But dirty data has two copies instead of three, and a failover has to load and
re-mirror it. A record is destaged after half of `destage_delay` to all of it, or at once while the
volume has used a quarter of its dirty budget.

## Measurements

`twinblk bench --single-host` on tmpfs, with `--dirty-fraction 0.3` and temporary counters in
`FileDevice`. Absorbed is the share of written bytes that was never destaged. Backend operations are the
data, table and journal writes and the syncs of all storage nodes, for each guest write. The backlog is
the number of a volume's records that are not destaged, as an average write finds it.

Half of the full-host rate (16,800 writes and 150 MiB a second), 2 GiB working set, 8 GiB caches, no
polling. This is one run, which changed the delay every 5 s and discarded the first 2 s:

| Delay | Absorbed | Backend operations | Owner's cores | Storage cores | Backlog | Write p50 / p99, µs |
|---|---|---|---|---|---|---|
| 0 | 1% | 6.29 | 4.40 | 3.00 | 3 | 317 / 5,297 |
| 50 ms | 11% | 3.04 | 2.62 | 1.44 | 98 | 243 / 2,056 |
| 200 ms (kept) | 19% | 2.26 | 2.37 | 1.02 | 415 | 281 / 4,365 |
| 1 s | 34% | 1.71 | 2.14 | 0.75 | 1,952 | 274 / 6,686 |
| 5 s, three intervals | 42 to 48% | 1.27 to 1.38 | 2.03 to 2.16 | 0.61 to 0.67 | 5,521 to 5,634 | 283 / 3,953 to 5,783 |

At 5 s, the dirty budget started about 70% of the rounds early. The machine's load average was 38, so
the p99 column is noise.

A tenth of the rate, 1 GiB working set, three runs of 10 s for each delay:

| Delay | Absorbed | Backend operations | Backlog |
|---|---|---|---|
| 0 | 1, 1, 2% | 3.96, 3.94, 4.00 | 4, 6, 5 |
| 50 ms | 6, 6, 6% | 3.25, 3.36, 3.29 | 22, 20, 22 |
| 200 ms | 12, 11, 12% | 2.71, 2.72, 2.76 | 72, 73, 71 |
| 1 s | 26, 24, 25% | 2.02, 2.05, 2.03 | 374, 367, 363 |
| 5 s | 38, 37, 39% | 1.54, 1.54, 1.55 | 1,860, 1,845, 1,862 |

The CloudPhysics sample trace (Waldspurger et al., FAST 2015: two hours of one virtual disk) is far less
repetitive than Zipf 0.99. A model of the destager, with requests spread evenly within each second of
the trace's timestamps, absorbs 5.3% at 50 ms, 6.1% at 200 ms, 7.3% at 1 s and 11.0% at 5 s.

Data at risk at the full rate, computed as 300 MiB/s times the delay, is at most 15 MiB, 60 MiB, 300 MiB
and 1.5 GiB.

At the full rate and 200 ms (one run, caches on disk), 23% was absorbed and a guest write cost 2.03
operations. At depth 1, uniform 4 KiB writes absorb almost nothing, and each costs about 3.0.

## Choice

200 ms. The guess was that the delay matters through overwrites. Up to 200 ms it matters more through
batching: of the 4.0 operations saved, 3.1 are syncs and journal writes.

1 s would save another 24% of the backend operations on the synthetic load, but absorbs only one point
more of the real trace, with five times the data at risk. At the full rate it also exceeds the 128 MiB
of recent data in memory, so destage would read the cache device. Raise the delay if the backend's
operations are the limit and the load rewrites the same blocks.
