# Open: with 1,000 snapshots, reads after an attach are slower

**Found by** `bench/snapshots.py depth`; [first-stripe-runs](../measurements/first-stripe-runs.md) has the figures. Five more pairs of runs on a busy machine differed by -8 to 57% for reads, and by -7 to 31% for writes.

**Cause, in part.** The leaves also hold the snapshots' entries. On the fake store, with the benchmark's history, a new lease holder reads 45 map pages instead of 22, and in one run a read took twice the CPU time.
That adds only 1% to the device operations, so it may not explain the whole difference.

**Test.** `ThousandSnapshotsAddAtMostATenthToTheMapReadsOfANewHolder` is the expected failure, with a ratio of 2.05.

**Writes have no expected failure.** In the same model, 2,000 writes and their collection took 0.06 device operations each with the snapshots and 0.30 without, and less CPU time.
