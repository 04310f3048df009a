# Collection stalled large volumes on a queued path

With the first version of the garbage allowances, `RandomOverloadTest/22` (slow storage CPUs, then faults) left a large volume below half of its paid rate
for 2 s in 7 of 12 seeds. Its baseline is 1 of 32. Each part of that change was switched off by itself.

| Variant | Seeds that missed |
|---|---|
| Unchanged | 7 of 12 |
| Without the earlier limit on destage, or without the estimate of live pages | 5 of 6, the same as unchanged |
| Maintenance also stops yielding once destage has written nothing for 400 ms | 6 of 12. It fixed `RandomOverloadTest/19` |
| **That, and only a round with a limit of four stripes or more fills its last one** | 2 of 12, and 8 of 32 |
| All six parts off | 3 of 12 |

The new signal that destage waits for maintenance had replaced the 400 ms rule, but covers only the waits for credit and for a step. The wait that it misses was not
traced; the commit of a round is the likely one. Filling the last stripe could double a round that had been shortened because commits were waiting for it.

8 of 32 is still above the baseline, though not significantly for the rate tests, and its cause is unknown. The small volumes of that scenario now miss in 5 seeds instead of 31.

Wrong guesses: that the slice scheduler, which the simulator now runs, or the spacing of commits was the cause.
