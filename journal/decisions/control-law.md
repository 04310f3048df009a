# One control law

**Problem.** Drives follow `reservation / divisor + weight / price`. CPUs and links have a price only while a reservation is
at risk, and no divisor. Most rate misses occur there or during collection. The aim was to give every resource a delay target and both signals.

**Result.** Both extensions made their tests pass, and both were removed, because they passed by lowering the tests' own reference.
The controller was not rewritten. Figures are simulated with seed 1 unless stated, and a change of the schedule alone moves a worst window by 0.2 or more.

## A divisor for a host shard (removed)

The commit "Share a host shard's CPU shortfall by paid rate" limits all volumes to `reservation / divisor` while the event loop has a
standing queue of 0.5 ms and a volume with pending requests misses its reservation.

| Load | Divisor | Served part of the paid rates | Worst share of that | Worst window |
|---|---|---|---|---|
| `CpuShortfallIsSharedByPaidRate` | No | 0.236 | 0.81 | 0.191 |
| | Yes | 0.194 | 0.96 | 0.185 |
| Equal rates, depths of 256 and 16 | No | 0.293 | 0.90 | 0.262 |
| | Yes | 0.229 | 0.98 | 0.225 |

The test asserts the share, but even the slowest volume lost. The likely cause is smaller batches and a timer for each delayed read.
Releasing requests together every 4 or 10 ms recovered only 0.01. A first version judged starvation from one sample, and
cut the bystanders of a lost rack from 0.85 to 0.5. Only the detection remains, as `host_oversubscribed`.
Not tried: taking requests from the guests' rings in proportion to their rates, which would keep the batches.

## A delay target for CPUs and links (removed)

The commit "Price the delay of the path to the drives" raises the latency price whenever small requests often queue for over 3 ms outside
the drives, and then sends units in parts of 32 KiB.

| | Without | With |
|---|---|---|
| `OverloadTest/HostCpu`: measured peak, IOPS | 8,471 | 3,416 |
| Goodput over that peak; worst large window | 0.71; 0.68 | 1.29; 0.91 |
| The same, with the peak fixed at 8,471 | 0.71; 0.68 | 0.60; 0.31 |
| Fixed at 6,000 | 0.93; 1.08 | 0.80; 0.48 |
| Fixed at 6,000, without the small parts | | 0.89; 0.58 |
| `StorageCpuOverloadTest`: measured peak | 2,808 | 2,052 |
| Worst window, with the peak fixed at 2,808 | 0.57 | 0.92 |
| Saturated storage links: utilization for reads, writes, mixed | 88, 73, 63% | 75, 92, 71% |
| Saturated host link: window beside writers; mixed utilization | 0.83; 87% | 1.46; 66% |

`OverloadScenario` sells 70% of a peak that it measures with the controller under test, so **a controller that wastes capacity passes it**. Compare at a fixed peak.
That peak lasts one second, and the host sustains only about 6,000 IOPS with collection, so `HostCpu` sells all of its real capacity.

The target helps storage CPUs, and small parts help writers on links; both hurt when the host's own CPU is the queue. Applying them only
while the back thread has idle time was not tried.

## The reservation of maintenance (kept)

Maintenance had the reservation of a pure writer, whatever the guest did. Collection for four mixed guests then oversubscribed a backend sold to 84%.

| Reservation | `LongPaidRateTest` | Elsewhere |
|---|---|---|
| Four times the paid rate | 0.85 at 9f0760a5, 0.58 after later changes | |
| Once the paid rate | 0.99 | A misaligned writer gets 0.02 |
| Four times the recent writes | 0.93 | `HostCpu` has not recovered 2 s after the overload, with two of four seeds |
| The same, except on a saturated host | 0.93, and 0.79 after collection changed | Maintenance of an idle volume is four times slower |
| The same, updated only by destage | 0.77 | |
| Four times the paid rate without the guest's reads, at least half (chosen) | 0.94, against 0.90 for the first row on that build | |

The margins are thin. `OverloadTest/Backend` passes with only one of the seeds 1 to 3, both for the first row (seed 2) and for the
chosen one (seed 1), and with none at a minimum of a quarter. Its goodput is 0.89 to 0.94, or the latency has not recovered after 2 s. A maintenance window of 1/64 instead of 1/4 stopped the commits.

## Small dirty budgets (unchanged)

The reserve for a failed storage node keeps a budget of three seconds only a fifth full, so its commits have under 100 blocks.
Without the reserve, the worst weighted share rose from 0.77 to 0.85, but `BudgetBelowOneSecond*` fell from 0.48 to 0.33. Variants that never delay below half gave 0.69 to 0.92, without a trend.

## Real processes

Single runs of 6 s on 16 cores of a busy 32-core virtual machine, with tmpfs. The later build had the shard's divisor, which reported no shortfall.

| Command | 9f0760a5 | Later build |
|---|---|---|
| `overload.py cpu`: goodput over the peak; small and large windows | 0.72; 0.96, 0.66 | 0.80; 0.94, 0.59, with the delay target |
| The same with `--floor-fraction 0.9` | 0.83; 0.75, 0.42 | 0.86; 0.94, 0.26 |
| `noisy_neighbour.py`: worst window | 0.996 | 0.992, with the delay target |
| `rate_control.py saturated --workload writes`: worst window; utilization | Not run | 0.99; 80% |
| `rate_control.py weights --workload writes`: spare rate over weight | Not run | 0.64 to 1.15 |

In the first two, the back thread and the shard were both over 95% busy, and the large volumes waited for their dirty budgets.

## Maintenance after a stall

Reducing maintenance's reservation by the guest's reads made `WritesRecoverAfterStalledDestage*` fail for 5 of 9 seeds, instead of none: a guest whose
writes are held only reads, and its commits probably wait for that maintenance. It now keeps at least destage's share, and 0 of the 9 fail.

Four other rules also passed that test's fixed seeds: the whole reservation always, while destage is urgent, or while reads exceed the paid rate, and a minimum of 0.75.
The first three did not pass `OverloadTest/Backend`, which is marginal, and the last gave 0.834 in `LongPaidRateTest`. Each ran with one seed, so that ranking is weak.
