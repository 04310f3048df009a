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

## Three later prototypes

The first was [merged later](../bugs/overloaded-host-is-unfair-and-unnamed.md), and the second has a
[simpler successor](../bugs/rate-tests-without-margin.md). Figures are simulated. Ranges are over seeds, and rows come from several builds.

### A shard's divisor that keeps batches

While a volume is starved, `ShardMonitor` limits all volumes to one fraction of their reservations: the mean that the starved volume and
those above it get. The nth interval without starvation raises it by n times 2%. `RateLimiter` rounds start times down to a
multiple of 50 ms, so requests start in batches.

| `CpuShortfallIsSharedByPaidRate` | Seeds | Served part | Worst share |
|---|---|---|---|
| No divisor | 8 | 0.23 to 0.24 | 0.74 to 0.81 |
| Margin of 5%, growth of 20%, evenly spaced requests | 3 | 0.21 | 0.86 to 0.88 |
| The same in batches of 50 ms | 3 | 0.23 to 0.24 | 0.83 to 0.91 |
| As described | 8 | 0.22 to 0.23 | 0.92 to 0.98, and 0.89 once |

It was not run on real processes or with the whole suite. It does nothing for `HostServesThePaidRates*`: that loop's delay of 0.2 to 0.3 ms is
below the target of 0.5 ms, so the monitor detects no starvation although a window is 0.2.

### A reservation for maintenance that follows its urgency

On saturated CPUs, collection starts at four times the paid rate, which no price lowers. In a trace, a guest's commit then took up to 600 ms.
The prototype computes an urgency from 0 to 1: how near the records, undersized stripes, entries or garbage are to the limit that
delays commits. At 0 the factor is 0.5 instead of 4, and the window 1/32 instead of 1/4. A path counts as queued for 10 s after
the mean transit time has exceeded its minimum by 4 ms.

| Maintenance is deferred | `StorageCpuOverloadTest`, worst window | Latency has not recovered 2 s after an overload |
|---|---|---|
| Never | 0.13 to 0.49, 5 seeds | `HostCpu`: 0 of 5 seeds |
| Always; factor 1, window 1/16 | 0.96 to 1.25, 4 seeds | `Backend` fails 4 of 4, with medians near 0.9 s; `HostCpu`: 1 of 4 |
| On a queued path; factor 1, window 1/16 | 0.68 to 1.15, 5 seeds | `HostCpu`: 0 of 5 |
| On a queued path | 0.77 to 1.37, 6 seeds | `HostCpu`: 2 of 6 |
| On a queued path; only the window | 0.47 to 0.98, 6 seeds | `HostCpu`: 0 of 6 |
| On a queued path, while the volume's destage is urgent | 1.19 to 1.28 for seeds 1 to 8; 0.75 for the worse of 11 and 21 | `HostCpu` fails 8 of 8 |

The gain is not from a lower reference: that test's peak rose from 2,600 to 3,800 IOPS in the first row to 3,700 to 5,500 in the fourth. The last row's
was not recorded. That row also passed `GoodputReturnsAfterFaults`, but the deferred work probably runs at full speed once the overload ends.
The third row is the most promising one without a regression. All rows but the first include the next change.

These did not help alone, with four seeds: parts of 64 KiB (0.14 to 0.61, and small volumes fell to 0.41 in `HostCpu`), destage's catch-up at
four times its rate (0.16 to 0.56), and commits of half of the budget (0.50 to 0.57). That build gave 0.24 to 0.55 without them.

### A faster decay of the latency price

After an overload the price outlasts the queue, and prolongs collection. Letting traffic grow by a further 300% a second while responses are not delayed
raised `OverloadTest/Backend` from 3 to 5 passes in 6 seeds. `PausedStorageNodeSuspendsNoOtherNode/50` then suspended the paused node, for a cause that was not traced.
