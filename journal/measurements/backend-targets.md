# The stripe backend against its targets

**Method.** One run of `bench/backend_cost.py --size-mib 2048` on 16 virtual CPUs, while tests and builds ran on the other 16. It used 8+3 on 11 loop
devices over tmpfs, a 2 GiB volume that was overwritten twice before the measurement, and a 512 MiB cache. The map fits in memory, where the targets
assume 500 GB and a fifth of the map. The build was an intermediate one from before the speed work. The rows marked * come from phases that
the committed script lacks. The times are from one noisy run.

| | Target | Measured | |
|---|---|---|---|
| Device operations for a random 4 KiB write | 0.5 | 0.11 | Met |
| Device bytes for it, hole punches included | 18 KB | 19.2 KB | Missed |
| Storage CPU time for it | 15 µs | 32 µs | Missed |
| Bytes that storage nodes receive for a guest byte, random / sequential | 3 / 1.5 | 2.21 / 1.42 | Met |
| Device operations for a cold read | 1, or 2 with a cold map | 1.07 | Met |
| Raw bytes for a live byte, at rest | 1.55 | 1.51 | Met |
| The same when busy | 2.1 | 2.25 | Missed |
| Space of a clone with 1% overwritten * | 3% | 0.9% | Met |
| Sequential write / read * | 2 GB/s | 0.40 / 0.90 GB/s | Missed |
| First write / read after a forced attach * | 1.5 / 2 s | 0.11 / 0.11 s | Says little about 500 GB |
| Longest read at 4,000 reads and 4,000 writes a second, killed / paused node * | 50 ms | 6 / 61 ms | Met / missed |
| Longest write then * | No stall | 0.7 / 1.1 ms | Met |

The rebuild rate and a server's restart were not measured.
