# A healthy drive was suspended repeatedly

**Found by** CI on an overloaded machine (K50), where `test_power_loss.py` never saw health `ok`, and by other seeds of
`PausedStorageNodeSuspendsNoOtherNode/150` and `CatchUpBetweenEquallySlowDevicesSuspendsNoNode`.

**Causes.**

- An idle drive repeats the duration of its last commit round, up to 400 ms. After the readmission, that old value counted as a relapse, and as the
  continuation of an elevated latency. So one slow round could suspend a drive for ever. This is from reading, and the CI run was not repeated.
- A round's duration includes the queue of a saturated drive. A drive that fell behind in a pause of 150 ms showed 528 ms, was suspended, and relapsed at 51 ms.

**Fix.** A relapse needs a value that differs from the last one during the suspension, and a suspension ends the series of elevated values.
Neither rule applies to a saturated drive whose measured capacity is above 75% of the median. The limit of 500 ms and the hosts' reports still do.

**Tests.** `ReadmittedDriveRelapsesOnlyWithANewLatency` and `LatencyOfASaturatedDriveSuspendsItOnlyIfItsCapacityIsLow` failed before. The two simulations
each failed with one of four seeds, and now pass with six.

**A drive that was only absent** relapsed for ever, in seed 8009216 of 38b6b234. Eight drives returned to a manager that had restarted meanwhile, so their suspension counts stayed.
Every suspension of them was a relapse, at 23 to 36 ms. Probably each readmission caused the next one, because it changes all groups of the drive, whose versions it must store.
The lower limit now applies only if the drive answered throughout its latest suspension. With that change alone the seed passes. `DriveThatWasOnlyAbsentDoesNotRelapse` failed before.

**Open (K71).** A drive that really is permanently slower, or that has another round above 20 ms within 30 s of its readmission, is still suspended again.

**Tried and dropped.** A suspension was extended while the drive's repair still showed a latency above 50 ms, or above 20 ms, in the last two seconds.
`DriveThatStaysSlowIsSuspendedOnlyOnce` still counted 1 to 4 suspensions in 15 s with six seeds. Repair is paced below the drive's quota, so most of its samples
are 1 ms, and only the writers' load shows the fault. That needs a synthetic load on a suspended drive, which was not built.
