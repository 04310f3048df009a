# Small volumes on an overloaded host

## Problem

Eight volumes of 500 IOPS offered their paid rates beside eight of 5,000 IOPS, on one shard and 8 cores.
When the large ones went from depth 8 to 256, the small ones' write p50 rose from 1 ms to 0.8 to 3.3 s, and their
worst window fell to 0.43 to 0.51. `volume show` blamed the backend, whose nodes were a quarter busy.

## Causes

Temporary logging of each destage round and message showed that the slow writes waited for their dirty budgets, which
last 0.57 s at the paid rate. A round took 135 to 160 ms, all of it behind the back thread, and held 100 ms of the paid
rate. Reading the admission code and a simulation with CPU costs then gave three reasons why nothing relieved the host:

1. A volume that waited for its budget counted as above its paid rate. So a starved volume ended the protective window
   of its neighbours, and got a window itself. This also queued the small writes of the full host's busiest
   volume behind its large ones ([write-path.md](write-path.md)).
2. A window left a volume 1.3 times its paid rate in writes, and again in reads. With 70% writes that is 1.86 times
   in total, so no window bound on a host that was more than 54% sold.
3. Excess reads had a fixed rate of 80,000 a second, which a slow CPU or cache device cannot serve.

## Changes

Each row removes one mechanism from the final code, in `OverloadTest`'s simulation. A cell has the small volumes' median
latency in ms, and the large volumes' worst window. Paid rates are 70% or 90% of the peak.

| Without | CPU, reads, 70% | CPU, reads, 90% | Cache device, 70% | Cache device, 90% | Verdict |
|---|---|---|---|---|---|
| Nothing | 2.9, 1.21 | 7.0, 0.98 | 3.7, 1.24 | 3.6, 1.10 | |
| The read window | 86.9, 1.54 | 89.9, 1.17 | 3.9, 1.47 | 10.4, 1.21 | Kept |
| The write window | 2.9, 1.21 | 7.0, 0.98 | 25.7, 1.54 | 29.6, 1.14, and 2 seals | Kept. [host-isolation.md](host-isolation.md) had found no gain |
| Staying in excess while a window delays requests | 3.0, 1.23 | 23.3, 0.98 | 3.7, 1.28 | 4.4, 1.15 | Kept. It lets the floor be 1.05 times the paid rate instead of 1.3 |
| The limit on the floor clock's debt | 2.9, 1.19 | 3.3, 0.80 | 3.7, 1.07 | 3.6, 0.85 | Kept |
| Ignoring waits for the budget | 2.9, 1.21 | 7.0, 0.98 | 3.7, 1.24 | 3.7, 1.08 | No effect here, where no small volume fills its budget. Its own gain on real processes was not isolated |

The fixed read rate and the rule that a wait for the limit counts as excess were removed. The mixed load on a
saturated CPU notices none of the rows: there the backend's latency price already holds every volume near its floor.

On real processes (Zen 3, four clusters at once on 8 cores each, one run of 6 or 10 s, a protective window of 64 KiB):

| Load | Version | Small writes, p50 / p99 in ms | Small and large volumes' worst windows | Goodput | Seals |
|---|---|---|---|---|---|
| The problem's, at depth 256 | Before | 12.3 / 96 | 0.94, 0.87 | 49,000 | |
| | After | 0.8 / 12 | 0.97, 1.10 | 57,000 | |
| `bench/overload.py cpu` | Before | 11.5 / 80 | 0.93, 0.83 | 0.77 of the peak | 50 |
| | After | 0.9 / 60 | 0.97, 1.07 | 0.88 | 0 |

## The protective window's size

It trades the neighbours' latency against goodput. These are simulated, as goodput over the peak, with the small
writes' p50 in ms.

| KiB | CPU, reads | CPU, writes | Cache device, mixed | Cache device, writes |
|---|---|---|---|---|
| 64 | 0.81 | 0.95, 4.1 | 0.81, 2.6 | 0.84, 1.5 |
| 128 (chosen) | 0.88 | 0.98, 8.2 | 0.98, 3.9 | 0.98, 2.5 |
| 256 | 0.94 | 0.95, 12.6 | 1.14, 6.7 | 1.06, 4.7 |

The peak is that of depths 4 and 16. The simulated cache device gains from still deeper queues, up to 1.55 times
without a write window, so isolation costs more there than the table shows. On real processes 256 KiB gained nothing
over 64 (0.86 against 0.88 on the CPU), and took the small writes' p50 from 0.9 to 2.5 ms.

## The reported reason

The first rule reported `host_saturated` if the host's latency price was twice the shards' mean price. It failed in the
simulation, because a shard's own latency price follows the same signal and can be the higher one. The rule now
compares the time that requests spend on the shards with the time outside them.

## Not adopted

- **A price from the event loop's lag.** Not built. A host that is merely preempted would hold every volume at
  its floor while its CPU is idle. A window slows only as much as the shard does.
- **Small destage batches on a connection of their own, past the send window**, with rounds of at least 128 I/Os: a p99 of
  6 ms against 12, and 23 with the larger rounds alone, in single runs. That is within the noise, for one more connection to each storage shard.

## Wrong guesses

- **"Small volumes wait for the shard's thread."** Planning a round and marking it destaged took 0.1 to 3 ms.
- **"The destage messages queue in the send window."** On a quiet machine the median message waited under 1 ms there and took 0 to 4 ms. The
  time went into pacing, at a latency price of 2 to 70.

## Left open

- A run of 120 s missed every rate target ([isolation.md](../measurements/host-before-stripes.md#overload)). The hypervisor withheld much of the CPU time, and
  a closed loop of depth 8 beside it varied from 16,000 to 51,000 IOPS, so the paid rates probably did not fit throughout. That is not proven.
  In the same run the problem's load gave a p99 of 72 and 5,167 ms, and 83 and 68 ms with the old code in a later and faster phase.
- On a machine with a load average above 100, where the problem's paid rates barely fit, its p99 is still 590 to 740 ms.
- That latency price is why goodput on a saturated CPU stays just below 90% of the peak.
- A window arrives with the next lease renewal. If a volume's neighbours were idle until then, its reads can queue on a slow
  cache device for longer than the stall timeout, and fragments are sealed (overload seed 69).
