# Writes after a very large discard miss their rate (open)

**Found by.** An independent tester (a model) whose part was "stress". Script:
`discard_blocks_own_writes`.

**Symptom.** After a discard of 8 TiB on a saturated backend, the volume's writes fell to 82 of 500 IOPS.

**Cause.** Admission counts 1 GiB of discard as one paid I/O, and destage as 16. Later writes wait behind
it in the log.

**Attempt.** Charging 1/256 for a whole chunk makes both equal. The test's worst window rose only from
0.10 to 0.29, and that charge is below the device's cost, so it was not kept. A fix needs a request that
zeroes a range of chunks as one record, or a log that is trimmed out of order.

**Test.** `TenantRateTest.WriterKeepsItsRateAfterDiscardingALargeVolume` is an expected failure.
