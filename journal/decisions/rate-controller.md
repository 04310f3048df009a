# The rate controller

## Problem

Storage shards served requests in arrival order, so a volume's share of a saturated backend followed
its queue depth. Each volume must get its paid rate plus a weighted share of the rest, with no central
scheduler and no configured capacity. The starting point was a model with deadlines from the host and
a price from the node. It had no group sync, no destage rounds, a fixed device depth and weights of the
size of the paid rates.

Figures are worst one-second windows as fractions of the paid rate. "Simulated" is the production
code in virtual time (`tests/simulation/backend/chunk/rate_control_test.cc`), with one seed unless stated.

## Price against dmClock

Commit d356e32 has dmClock with 100 ms of credit, least-outstanding replica choice, the same shallow
device queue, and a weight clock that floor service does not advance. It got no tuning, whereas the
price controller was tuned on the simulated scenarios, so those favour the price.

| Simulated: reads / writes / mixed | Price | dmClock |
|---|---|---|
| Floors at 70% | 1.02 / 1.30 / 1.19 | 0.52 / 0.98 / 0.77 |
| Capacity halves | 1.01 / 1.02 / 1.02 | 0.40 / 0.95 / 0.71 |
| One node at half speed | 1.14 / 1.04 / 1.57 | 1.00 / 0.95 / 1.08 |
| Rebuild | 1.04 / 1.34 / 1.26 | 0.83 / 1.00 / 0.52 |
| Floors at 140% (ideal 0.71) | 0.63 / 0.66 / 0.51 | 0.14 / 0.61 / 0.21 |
| Weights within 10%, four cases | 4 | 0 |

| Real processes, reads: deep queues / depth 1 | Price | dmClock |
|---|---|---|
| Modelled devices, floors at 70% | 0.87 / 0.35 | 0.72 / 0.33 |
| Capacity halves | 0.63 / 0.18 | 0.88 / 0.28 |
| One hot node | 0.47 / 0.18 | 0.69 / 0.19 |
| Separate machines, disks with a quota | 0.25 / 0.02 | 0.41 / 0.07 |
| The same at 140% | 0.19 / 0.01 | 0.31 / 0.04 |
| The same, spare rate over weight | 0.32 to 1.64 | 0.62 to 1.50 |
| Separate machines, no quota | 0.34 / 0.03 | 0.33 / 0.04 |

The real runs, one each, do not favour the price: dmClock is ahead in five of seven, and both miss
every target. In them the queue was largely not in the scheduler, but in CPU-bound threads, a stalled
disk or the network. The price stayed because it meets the targets where the device is the bottleneck,
bounds the shards' queues, and gives the oversubscription signal. A repeat on quiet machines
favoured the price; see [rate-control-bottlenecks](rate-control-bottlenecks.md).

## What the real system needed, in the order found

| Step | Wrong guess or problem | Change | Simulated effect |
|---|---|---|---|
| 1 | A request that waits for its own price spends the floor on the hottest shard (reasoned, not measured) | Charge after the turn, so the rate is `floor + weight / mean price` | First version: 0.07 at 140%, 0.70 for mixed at 70%, write weights 1.54 : 1.95 : 3.51 |
| 2 | A fixed step in log price has a gain equal to the spare share, which is tiny near the floors | Divide the step by that share | Mixed at 70%: 0.96 to 1.13. Still 0.08 at 140% |
| 3 | A device depth of 4 is shallow | Minimum depth 2, baseline measured on an empty device, and gains of 0.4 and 0.1 | Reads at 140%: 0.08 to 0.56 |
| 4 | The shard can infer the spare share from weight and rate. It cannot for writes, and the price crept through a range where it slowed nobody for 1.5 s | The host sends the share and whether it is paced. A busy volume saves 10 ms of credit instead of 100 ms | Reads at 140%: 0.65. Write weights 1.00 : 1.96 : 4.04 |
| 5 | Spare debt of up to 1 s outlived a price drop | Cap it at 200 times the request's floor time | 11,900 instead of 8,400 of 15,000 IOPS in the second after a heavy volume stops |
| 6 | Write-only load oscillated. The guess was the burst after each destage round | Catch up at twice the rate | Mixed at 140%: 0.19 to 0.44. The oscillation remained |
| 7 | The second guess was too little gain on the write backlog | Factors of 0.15, 0.3 and 0.6 | None: writes at 70% stayed at 0.98 to 1.00 |
| 8 | The cause: an interval without arrivals could not raise the price, and each commit round's end snapped it to zero | Remember the last arrivals, and drop to zero only below the target backlog | Writes at 70%: 0.98 to 1.28. Weights 1.01 : 1.98 : 4.02 |
| 9 | Replica weight over divisor cubed, with a floor gain of 1 | Exponent 1 and gain 0.5 | Mixed at 140%: 0.19 to 0.51. Exponents 2 and 3 gave 0.39 |

Proportional and integral gains of 0.15 and 0.02 converged too slowly (0.86 when capacity halves). At
0.6 and 0.1 writes fell to 0.87 there. The code has 0.35 and 0.06. Idle gains from 0.07 to 0.3 made
little difference. A write backlog target of 5 ms instead of 15 ms cost 0.17 with a slow node.

Destage rounds wait for all their pieces, so a throttled round is sized to 100 ms of the volume's rate
and released in slices of 4 ms. With rounds of at most 1,024 blocks, a 20,000 IOPS writer was limited
by latency to 0.57 when capacity halved; with 4,096 it reached 0.90.

## Device depth on real processes

| Rule | Scenario | Utilization | Depth 1 at 500 IOPS |
|---|---|---|---|
| Latency target only | Reads, 108,000 IOPS | 91% | 0.98, 1.02 |
| Latency target only | Mixed, 161,000 IOPS | 75% | 0.83 to 0.91 |
| Also deepen by 30% when one poll finds every operation complete, and shrink 7 times slower | Reads, 80,000 IOPS | 94% | 0.61 to 0.85 |
| The same with equal gains, as in the code | Reads, 80,000 IOPS | 88% | 0.75 to 0.97 |
| The same | Mixed, 161,000 IOPS | 70% | 0.55 to 0.78 |

A busy thread sees completions late, which looks like device latency. The slower shrinking was a
mistake (simulated reads at 70% fell to 0.36, together with the stall handling below), so the code
keeps the deepening with equal gains. The machine's idle latency varied from 260 to 790 µs between
these runs, so they do not isolate the rule, but it has not cured the mixed case. The next experiment
is a latency allowance of about 500 µs instead of 100 µs, on an idle machine.

With one host shard, the busiest host was CPU-bound and its depth-1 readers got 0.03. A storage shard
needs about 44 µs of CPU for each modelled read on this virtual machine.

## First attempt at disks with a quota

A cgroup IOPS limit serves 100 ms of operations at once and then stalls. Depth-1 reads took over
100 ms, and the price did not bind. A model of it was added to the simulated device, to try counting
time inside the device as backlog, lengthening the interval to four stalls, and muting the idle term
under backlog. The model still gave 0.06 (reads), 0.31 (writes) and 0.09 (mixed), so none of it was
kept. Floors there need a rate held just below the quota, which a backlog signal alone did not find.
[rate-control-bottlenecks](rate-control-bottlenecks.md) has the solution.

## Admission

The earlier curve, `paid × (1 − f) / (f − 0.5)` at fill `f`, is a cliff for a writer far above its paid
rate, and holds a volume below its paid rate while a budget drains after an outage. The rate is now the
highest of that curve, a line from the writer's own rate to the measured destage rate, and the lesser
of the paid rate and 98% of the destage rate. In `admission_test.cc`, a writer at 100 times its paid
rate loses less than 30% in any second.

## The same benchmark on an overloaded machine

These first runs on real processes shared the machine with builds (load average above 50). They missed
nearly every floor, and suggested a fault in the device depth rule. On an idle machine the same
controller holds the floors when saturated (`docs/design/rate-control.md`), so the cause was mostly threads
that waited for a core. The first comparison with dmClock was made under the same
overload. Rows marked * used the earlier depth rule.

| Scenario | Deep queues | Depth 1, 500 IOPS | Utilization | Other |
|---|---|---|---|---|
| `saturated`, reads | 0.79 | 0.75 | 88% | Means from 1.09 to 1.45 |
| `saturated`, writes * | 0.41 | 0.53 | 80% | Means from 0.57 to 2.54 |
| `saturated`, mixed | 0.63 | 0.55 | 70% | Means from 0.80 to 1.08. Half of the `status` samples wrongly report oversubscription |
| `halved`, mixed | 0.44 | 0.40 | 70% | Means from 0.87 to 1.58 |
| `rebuild`, reads | 0.71 | 0.79 | 76% | Means from 1.05 to 1.46 |
| `halved`, reads * | 0.63 | 0.35 | 90% | Means from 1.00 to 1.85 |
| `hot-node`, reads * | 0.47 | 0.34 | 94% | Means from 0.90 to 3.23 |
| `oversubscribed`, reads * | 0.52 | 0.54 | 98% | Means from 0.66 to 0.76 (ideal 0.71) |
| `weights`, reads * | | | 99% | Spare rates within 3% of 1:2:4, on one host and across hosts |
| `weights`, writes | | | 89% | Spare rates within 8% |
| `single`, writes | | | | 33,100 IOPS at weight 1 and 28,900 at 1,000,000, on unlimited devices. The uncontrolled rate is not measured |
| `single`, reads | | | 66 to 79% | Of a modelled 6,000 IOPS, on heavily overloaded cores |
| `outage` * | | | | Writes slow over 45 s, wait and resume without an error. Host memory levels off at 231 MiB |
