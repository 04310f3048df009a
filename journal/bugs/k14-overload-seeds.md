# A saturated storage CPU halved goodput for good (K14)

Known from the documents. `twinblk_simulate --overload` failed seeds 12, 32, 43 and 95 of its first 100, with paid
rates near 0.45. Sorting all 100 by their bottleneck showed that each failure had saturated storage CPUs.

**Cause.** A commit round keeps the shard's thread busy for 10 to 20 ms, and destage rounds arrive every 100 ms.
`QuotaPacer` saw completions that were late at a fixed period, and took that for a disk's quota. The stalls continued
under its limit, and each lowered it, to 666 IOPS on a device without any. The rule that gives up on futile pacing needs
five periodic stalls in a row, which the slower rounds no longer produced.

**Fix.** A timer of 1 ms runs while the device has operations. A wait counts as a stall of the device only as far as that
timer fired during it.

**Result.** The 25 seeds with that bottleneck went from 0.44 to 0.90 or more of the paid rate, and their peak goodput
rose by up to 100%.

**Test.** `DeviceSchedulerTest.PeriodicStallsOfTheThreadAreNoQuota` (1,440 ms without the fix, for a limit of 1,040), and
`RandomOverloadTest`.

**Cost.** Up to 1,000 timers a second on a busy shard. It was not measured.

**Wrong guess.** That smaller batches at a lower rate cost more CPU time for each write.

**Large mixed requests.** Deep queues of 64 KiB reads and writes still got windows of 0.52 to 0.79. Their budget held 0.2 s of the paid rate, and a round
a quarter of that. Reads waited to leave the floor to the next round, which could use only half of it. They now leave only the cost of one round, which gave
0.90 or more for ten seeds. Letting such short rounds overlap was dropped: their bursts raised the divisor in `BackendWithReadBurst`, and delayed the first trim after a stall. The test is `StorageCpuOverloadTest`. Seed 93 had [another cause](bulk-stream-starves-small-writes.md).

**Goodput on a saturated host CPU.** Counting a small read as 5 KiB of a window instead of 8 raised `OverloadTest`'s readers from 0.88 to
0.91 of the peak. The mixed load stays at 0.89 to 0.91. Letting a writer report pressure only below 1.2 times its rate gave 0.89 to 0.93, and was dropped.

**Large mixed requests with other seeds (open).** Four of 24 seeds give 0.67 to 0.90, and five do without the changes to checkpoints and admission. The cause was not traced.
`StorageCpuOverloadTest.LargeMixedRequestsKeepTheirPaidRatesWithOtherSeeds` is the expected failure.
