# Small discards escaped the fair-share window

**Found by.** An independent tester (a model). The script is `small_discards_starve_neighbour.py`.

**Symptom.** Beside pipelined discards of 4 KiB, a neighbour got 570 to 824 of 2,000 IOPS.

**Cause.** The window counted data bytes, and a record of zeroes has none.

**Fix.** The queued records count as at least one block each. The script gives 2,000.

**Test.** `WriteSchedulerTest.SmallDiscardsAboveThePaidRateAreLimitedByTheWindow`.
