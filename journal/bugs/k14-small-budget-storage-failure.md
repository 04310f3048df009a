# Writers with a small dirty budget missed their rate (K14)

The documents already had three such bugs. The script `k14_small_budget_storage_failure` shows the first: with a budget
of 2 s, writers fall to a third of their rate when a storage node stops. The others are slow syncs, and mixed guests
while the capacity halves.

**Cause.** A writer above its paid rate filled 70% of its budget, however few seconds that budget held, and the paid
rate ended at 90%. So a fifth of the budget had to cover each stall of destage: 1.3 s for a silent storage node, or
a round of 1.5 s with slow syncs.

**Fix.** For 10 s after the rate controller has delayed a volume, its writes above the paid rate use only a part of the
budget, which leaves 3 s of the paid rate free. That part is at least a fifth. The paid rate continues up to 93%.

| Worst window in the simulator | Before | After |
|---|---|---|
| A storage node stops, seed 1 | 0.19 | 0.99 |
| Syncs of 50 ms | 6 of 16 seeds at 0.64 to 0.86 | 0.95 or more, twelve seeds |
| Mixed guests, the capacity halves | 1 of 16 seeds at 0.89 | 0.91 or more, ten seeds. The margin is small, and the gain is within the noise |

A least part of a third, with the paid rate ending at 90%, gave 0.89 in the first row. An end at 97% left a writer
whose destage cannot keep up with almost nothing between two rounds.

**Tests.** `TenantRateTest.WriterWithABudgetOfTwoSecondsKeepsItsRateWhenAStorageNodeStops`, which was an expected failure, and
`WritePacerTest.BudgetOfThreeSecondsKeepsPaidRateThroughStallOfSaturatedBackend`.

**Cost.** The documents promised that no write is delayed below half of the budget. That cannot hold together with the paid
rate: half of 2 s does not cover 1.3 s. The brief's promise won. With a budget under 4.4 s on a saturated backend, writes above
the paid rate can now be delayed from a tenth of it. That limit is 2 s / 0.46. Stalls lasted up to 1.5 s, and the first rounds
afterwards and the last 7% need the rest of the 2 s; slowing to the destage rate takes 4% beyond the half.

The first version delayed writes below half for every budget under 10 s.
`WritePacerTest.BudgetOfFiveSecondsDelaysNothingBelowHalfAndCoversAStall` shows the difference. Keeping only 2 s free in smaller budgets too was dropped:
it widened the gap between the dirty data of unequal budgets, and a heavy writer's share fell from 0.6 to 0.4.

**What cannot be fixed.** A write needs log space until it is on the backend. During a stall of `S` seconds, a budget of `B`
seconds admits at most `B / S` of the paid rate. With `S` = 1.3 s, 90% needs `B` of 1.2 s even from an empty log, and about
1.5 s with the part that destage needs. A budget of 1.05 s gets about 0.6; that test had one for half of its
seeds, where two volumes chose the same mirror, and now gives each its own. A shorter `S` would suspend storage nodes for ordinary pauses.
`PaidRateTest.BudgetBelowOneSecondCoversTheLossOfAStorageNode` is the expected failure.

**Still open.** Of 30 seeds, three give mixed guests 0.85 to 0.88 while the capacity halves (`PaidRateMissTest`), and one gives writers 0.85 with slow syncs.
Neither was traced. Five mixed seeds miss without the longer rounds, the limit on the saved floor and the check of a reader's concurrency, so those are not the cause.

The mixed guests' cause was [the checkpoint](checkpoint-takes-paid-rate.md).

**Delays below half of the budget (open).** A burst that is not delayed leaves `B / 2` for the stall. That must be at least the 1.5 s above, so below
3 s the two promises exclude each other. From 3 to 4.4 s the delays only buy the margin for stalls of 1.5 s and the rounds after them.
`SmallBudgetTest.WritesBelowHalfOfTheBudgetAreNotDelayed` is the expected failure: a budget of 2 s delays from 0.125.
