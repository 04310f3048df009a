# The paid rate at the guest

## Problem

The [controller](rate-controller.md) gave a volume's backend traffic its floor, but the promise is
about the guest's requests, which reach the backend through the dirty budget. Seven simulation tests
also missed 90% utilization.

Figures are worst one-second windows as fractions of the paid rate. "Modelled" is real processes on an
8-core virtual machine with a dirty budget of about 2 s, one run each. "Simulated" is virtual time.

| Modelled | Before | After |
|---|---|---|
| Mixed, capacity halves | 0.84 | 0.93, 0.93 |
| Mixed, one slow node | 0.75 | 1.01, 0.98 |
| Mixed, rebuild | 0.61 | 0.75 |
| Writes, capacity halves | 0.93, reported as oversubscribed in 9 of 13 samples | 1.01, in 1 of 12 |
| Writes, rebuild | 0.89, 0.51 | 0.57, 0.65 |
| Reads, rebuild: utilization | 87% | 93% |

So a budget of 2 s still does not cover the loss of a node. One of 11 s or more gave 1.00 twice, and
1.05 once before the changes, in a run whose budgets may not have filled.

## Mixed guests

Destage's share followed a moving average of the guest's writes, so reads repaid each burst of writes
later. That was replaced by a clock that the guest's read misses and writes advance: destage goes first
only while the guest is ahead.

| Option, simulated at 500 IOPS while the capacity halves | Result |
|---|---|
| Reads first, and admission limits the writes | Rejected without a run: it delays writes that are within the paid rate |
| The guest's clock alone, with a budget under 1 s | 0.46 to 0.85. Reads took the floor between two rounds, and the budget filled |
| Reads also wait for that clock between rounds, with twice the budget | 0.92 to 0.96 |
| The same after destage was pipelined and writes got more credit | 3 of 10 seeds at 0.85 to 0.87, all in the first second |
| An urgent volume's reads take their deadline from the guest's clock (chosen) | 0.93 to 0.97; but 4 of 10 seeds at 0.82 to 0.89 after a rebase that made periodic rounds collect their pieces |
| The same for any volume that has destaged in the last 500 ms | 0.95 to 0.98 for 10 seeds. Not adopted, because `UrgentDestageTakesMostOfFloorFromReads` then failed. This is the next thing to pursue |

## Stalled destage

A heavy writer sat at 74% of its budget and fell below its paid rate at 75%, so there was no reserve
for the second that it takes to suspend a dead node. It now sits at 70% or less and keeps its paid rate
up to 90%.

- A guest with independent readers and writers then used up the reserve, since reads keep a tenth of
  the floor. Writes stalled for up to 208 ms after moves. Subtracting the read rate, up to a fifth of
  the paid rate, gave 25 ms or less.
- Throttling expired during a stall, and the next rounds had 1,024 I/Os and took 3 s to free any space.
  Restarting the slow start raised the worst window from 0.93 to 1.00.

## Slow syncs

Simulated, with syncs of 50 ms and floors at 60%. The first guess, that rounds were too short, was only a part.

| Step | Budget | Result |
|---|---|---|
| A throttled round lasts 2.5 times the latency, and the floor's credit covers the wait | 5 s | 0.00 to 0.31 |
| The send window grows below 1 s instead of 250 ms. It had stayed at 111 I/Os | 5 s | 0.82 to 1.34 |
| Pipelined rounds | 10 s | 0.01 to 0.60: four rounds of each volume queued for 3 s |
| No pipelining on a slow backend beyond what the paid rate needs, with the restarted slow start | 10 s | 0.93 to 1.45 |

## Utilization

The latency price cut the traffic by 45% to drain a queue of milliseconds, and took 1.7 s to return.

| Simulated, reads / mixed | Storage links | Host link |
|---|---|---|
| Before | 85% / 79% | 80% / 77% |
| Undo most of the cut when the pressure ends | 91% / 88% | 94% / 91% |
| Also two thirds of the gain, and a smaller largest step (chosen) | 93% / 92% | 97% / 96% |

The cost is the margin of a reader at depth 1, from 1.37 to 1.04 behind storage links. The slow-node
test rose from 86% to 96%, mostly by the same change. The price also wound up to 1e12 after a prefill,
and is now capped where it leaves 1% of spare rate.

A node that is rebuilt serves no reads, so it idled. Dividing its sources' price by 8 gave 89%, and by
24 gave 93%. A higher weight for all background traffic, with small transfers charged at their real
cost, gave 92% but lowered the writers' test to 89%.

The device depth collapsed for one seed in five because the first latency sample was the baseline.
Averaging the first eight gave 100% for eight seeds.

## Mechanisms that were tried for removal

| Mechanism | Without it | Decision |
|---|---|---|
| Pressure only from a volume behind its floor | Storage links at 84% instead of 91% | Kept |
| A busy volume's credit of 10 ms | The halved quota's worst seed falls from 0.88 to 0.81 | Kept for reads only |
| The least replica weight of 0.1 | At 0.03, storage links gain about 2 points | Lowered |

The other mechanisms were not tried.

Oversubscribed writers get 0.67 of an ideal 0.71, because syncs take 4% of the devices, against a
target of 0.643 for the worst window. Full credit for writes, a write backlog of 22 ms and half the
divisor's gain together gave 0.65 to 0.66 for six seeds, against 0.63 to 0.65. Single changes gave at most 0.01.
