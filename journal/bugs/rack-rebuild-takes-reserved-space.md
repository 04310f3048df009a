# The rebuild of one rack took the space that was reserved for waiting dirty data

**Found by** an independent tester (a model; part: core): `rack_rebuild_takes_reserved_space.py`.

**Symptom.** A partitioned host had 40 MiB of dirty data, and another volume filled four drives of 512 MiB up to that reserve. One rack was lost and rebuilt. After the partition, 9 MiB never fitted.

**Cause.** The waiting bytes were subtracted from the present free space, but not from [the space that a rebuild leaves](rebuild-takes-admitted-space.md).

**Fix.** With more than three racks they are subtracted from both.

**Wrong guess.** Subtracting them once changed nothing. The floor of that space is the sum of the drives' destage margins, 41 MiB here, and the lost rack takes up to a third of it along. So they count 1.5 times.

**What remains (open).** The script still fails. It fills its cluster in about 3 s, and a manager starts to survey the hosts only at 60%, a few percent before the shares must end.
At 8 MiB/s (`rack_rebuild_with_slow_fill.py rack_loss`) both of its topologies fail without the fix and pass with it. The hosts' own estimates could enforce the limit through `margin_bytes`,
but that also decides whether discards may write partial blocks, so I left it.

**Cost.** While a host cannot destage more than about 2% of the cluster's capacity, the other volumes' writes wait from about 60% full.

**Test.** `SpaceTrackerTest.SharesLeaveSpaceForWaitingDataAfterARebuild` failed without the fix. `WaitingDataRebuildTest` remains an expected failure with it: 2.25 MiB stay undestaged.
[Other cases](reserved-space-misses-dirty-data.md) lost the reserve too.
