# Writers did not share spare capacity by weight (K14)

Known from the documents, where one writer was 33% short. An independent tester (a model) saw 521:764:957 for weights of 1:2:4.

**Cause.** A throttled round had 100 ms of the volume's achieved rate. Where a round takes about 100 ms anyway, every rate
sustains itself. The backlog then stayed at its target at a price that limited nobody, and the shares drifted.

**Fix.** A round has 100 ms of the rate that the price allows, up to twice the achieved one.

| Limit on the round | Share of the spare rate over the weight's share, ten runs |
|---|---|
| The achieved rate | 0.58 to 1.92 |
| 1.5 times | 0.87 to 1.05 |
| Twice (chosen) | 0.90 to 1.07 |

**Test.** `WriteWeightTest.SpareCapacityFollowsWeights`. `WeightTest` had missed it, because its writers have no destager.

**Second cause.** 4 of 15 seeds still left a light writer 0.68 to 0.88. A trace showed rounds of 100 ms that took 150 ms, so the latency
and not the price limited all writers. That scaled their floors down too. A round now lasts 2.5 times the latency, up to 250 ms, for the whole allowed rate.
Twelve seeds then got 0.95 or more. Lengthening only the floor's part gave 0.85.

**Cost.** The writers' total fell from 0.86 to 0.84 of the devices' speed.

**What cannot be fixed.** By Little's law a writer gets at most its dirty data divided by the time to destage it. The budget
follows the paid rate, not the weight. With a budget of 3 s, of which writes above the paid rate use 0.5 s, and two rounds of 45 ms,
that is 5.5 times the paid rate. Three writers that were due 3 to 10 times each got that. Before
[the reserve](k14-small-budget-storage-failure.md), the heaviest got 0.70 to 0.75 of its share; now it gets 0.58.
