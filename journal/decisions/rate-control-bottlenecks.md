# Floors when the queue is not in the scheduler

## Problem

The [price controller](rate-controller.md) sees only the queue in front of a device. On six separate
machines, volumes got 0.03 to 0.37 of their paid rate in two cases: disks under a cgroup IOPS limit,
and unlimited disks behind a saturated network. Modelled devices missed several targets too.

Figures are worst one-second windows as fractions of the paid rate, for deep queues / depth 1. Each
is one run unless stated. "Modelled" is real processes on one 8-core virtual machine, with the rates
scaled by 0.15 to 0.3. Hypervisors withheld 0 to 20% of the CPU time, which moves a figure by 0.1 to 0.3.

## Disks with a quota

A probe with `O_DIRECT` showed exactly 200 operations, then a stall to the end of each 100 ms, with
separate quotas for reads and writes. Offered at the quota, nothing stalled. So the shard has to pace
the device. `QuotaPacer` takes the cost between two stalls' ends as the quota, runs at 97% of it, and
probes upwards.

| Step | Wrong guess or problem | Change | Effect |
|---|---|---|---|
| 1 | | Pace each direction | Simulated reads 0.06 to 0.63 |
| 2 | A won hedge avoided the shard for 2 s, which overrode the prices | Avoid for 30 ms, then 8 times longer on each recurrence | 0.63 to 1.06 |
| 3 | A 3 ms hiccup one period after another set the quota to the current traffic: 1,422 for 2,000 | Lower it only by what the stall's length explains | Learned 2,000 |
| 4 | The real limiter saves unused quota, so a probe reached 120% before it stalled | Probe 4 times slower after each confirmation | Not isolated |
| 5 | Two consecutive matching cycles also matched random stalls (5% of the throughput lost), and three never occurred, because hedges move the load | Three matches within 2.5% among the last 8 cycles | Under 3% lost; found within 1 s |
| 6 | One modelled device was paced at 2,400 of 13,333 IOPS and floors fell to 0.00, probably after periodic stalls with another cause | Give up if stalls continue below the quota; an operation's own size is no stall | Not seen again |
| 7 | A checkpoint's stalled writes blocked reads, probably through the depth controller's drain: 0.44 / 0.40 | A paced direction with a short queue does not wait for the other | 0.52 / 1.00 and 1.03 / 1.05; with the checkpoint pacing below, 1.00 or more twice |

The quota is counted in paid I/Os, not operations. If requests then grow, the limit is too low until
the probe passes it, which costs spare capacity only. Counting operations would lose floors when
requests shrink under a bandwidth quota.

## Queues in the network or in front of a thread

A delay target as in Swift would throttle every CPU-bound workload, even a single volume, so it was
not built. The price instead follows the promise: `FloorMonitor` reports pressure only from a volume
that lags behind its floor, and whose latency exceeds 80% of its outstanding cost divided by its paid
rate. `LatencyPrice` rises on its host, and on shards where most traffic is delayed.

| Step | Wrong guess or problem | Change | Effect |
|---|---|---|---|
| 1 | The whole latency counts | The shard reports its residence time, which its own price handles | Simulated utilization with saturated devices: 85% to 100% |
| 2 | A mixed guest whose requests wait for admission has few reads outstanding, and looked like a victim | No read pressure while destage is urgent and has a large share | The price was permanently high before |
| 3 | The lowest latency is the unloaded one. A host that started under load saw 1,152 µs and excluded its reader | Separate minima for transit and residence, and a wider condition | Simulated host link: 0.26 to 1.63 |
| 4 | Writers lag like readers. One batch repays the whole 100 ms that the slack remembers | Urgent destage always counts as lagging | Simulated storage links, six seeds: 0.79 to 1.10 before, 1.35 to 1.56 after |
| 5 | Holding a write's pressure longer would cure that | | None by itself |
| 6 | On a saturated host thread, destage waited between its rounds, where nothing measured it | The gap counts as latency | Modelled mixed, halved, on one machine: 0.02 and 0.27 before, 0.84 after |

Saturated mixed runs gave 0.97 and 0.98 before step 6 at a scale of 0.15, and 0.81 and 0.84 after it
at 0.2. The two changes were not separated.

The cost is utilization. With depth-1 tenants at the limit of the promise on a network with jitter,
the backend ran at 54% of its flooded throughput. The queue of a host's shard thread still gives no
signal for reads.

## Modelled devices

| Problem | Cause | Change | Effect |
|---|---|---|---|
| Depth 1 got 0.70 to 0.84 | It had priority only once it lagged, so it ran at 1.02 with no margin. Unpinned threads also waited 3 ms for a core | A read's deadline is at most its latency budget; the benchmark pins threads | 1.36 when saturated, 1.04 when halved. Simulated, the deadline alone: 1.02 to 1.41 |
| Writes used 82% of the device | A depth of 3 covers 0.4 ms, and the thread is late by more | A latency allowance of 500 µs gave 94%. It is now 15% of the lowest read budget | 90 to 94% |
| The same | Guess: too short a write backlog | 40 ms instead of 15 ms | Worse: 0.51, since rounds are serial |
| False oversubscription | The proportional term's noise raised the divisor far below the target backlog | The divisor rises only above the target, and the price only above half of it | 6 of 14 samples to none, with the allowance |
| Mixed guests fell to 0.29 after capacity halved | Urgent destage took 90% of the floor, while the guest waited for reads | Destage's share follows the guest's write rate | 0.85 |
| Urgent destage got 70% of its floor under its own reads | Reads spent the floor between rounds | The share carries across the gap | Simulated: 86%, of a share of 90% |
| Writers dipped to 0.49 at intervals | A checkpoint filled the device before each sync | First later deadlines, then pacing at 5% of the device, rising as the next checkpoint nears | With a slow node: 0.61, then 1.01 |
| Writers dip to 0.7 when a node dies | Destage stalls until the node is suspended, and a full budget of a few seconds passes that on | None. A cache three times as large gave 1.07 | |

Two faults were in the benchmark. A tenant that is wholly cached has almost no misses, so its rate
without hits read 0.00; caches now start empty, hits are subtracted for each window, and a window
with over 98% hits counts in full. And a 20 MiB volume has five default chunks, which load the nodes
unevenly; it now uses 256 KiB chunks.

## dmClock again

The dmClock of commit d356e32 was ported to the same device scheduler, with the quota pacer and the
depth rule, and had no tuning. Both ran in turn on the same machines.

| Scenario | Price | dmClock |
|---|---|---|
| Modelled reads, floors at 70% | 1.31 / 1.31 | 1.07 / 1.06 and 0.98 / 1.10 |
| Capacity halves | 1.05 / 1.05 | 0.46 / 0.97 and 0.74 / 0.96 |
| One slow node | 1.45 / 1.43 | 1.35 / 1.31 and 1.25 / 1.15 |
| Rebuild | 1.16 / 1.19 | 0.43 / 0.48 and 0.42 / 0.33 |
| Floors at 140%: range of the means | 0.69 to 0.71 | 0.28 to 1.02 and 0.16 to 0.99 |
| Modelled writes, floors at 70% | 1.11 / 1.15 | 0.01 / 0.03 |
| Write weights: spare rate over weight | 0.96 to 1.06 | 0.80 to 1.23 |
| Real disks with a quota, reads | 1.00 / 1.04 and 1.03 / 1.01 | 0.93 / 1.06 |
| Real disks, saturated network | 1.01 / 0.98 and 0.80 / 0.74 | 0.15 / 0.41 and 0.07 / 0.32 |

dmClock keeps a deep queue on each shard, and so used 1 to 11 points more of the devices for reads.
It cannot slow a sender, which loses the floors wherever the queue is elsewhere. Its result for
writes was not investigated. The price stays.
