# Writes after a very large discard missed their rate

**Found by.** An independent tester (a model) whose part was "stress". Script:
`discard_blocks_own_writes`.

**Symptom.** After a discard of 8 TiB on a saturated backend, the volume's writes fell to 82 of 500 IOPS.

**Cause.** Admission counted 1 GiB of discard as one paid I/O, and destage as 16. Later writes waited behind
it in the log, and filled the dirty budget.

**Fix.** A discard waits while the destage cost of the earlier ones exceeds half of the small writes that the
budget holds. Writes at the paid rate then fit behind them. That cost also makes destage urgent, and counts
towards the size of a round. [Writes pass a waiting discard](waiting-discard-stalls-writes.md).

**Failed attempt.** Charging 1/256 for a whole chunk raised the test's worst window only from 0.10 to 0.29,
and is below the device's cost.

**Cost.** A large discard takes as long as its destage: about 33 s for each TiB at a floor of 500 IOPS. With
a budget of 512 MiB or more, the first 2 TiB are acknowledged at once. The estimate assumes the default chunk size.

**Test.** `TenantRateTest.WriterKeepsItsRateAfterDiscardingALargeVolume`, which rose from 0.10 to 1.00.
