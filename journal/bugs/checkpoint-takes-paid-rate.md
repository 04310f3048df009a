# Checkpoints and catch-up took more than their shares

**Found by.** Other seeds of `MoveUnderLoadTest` and of `PaidRateTest.MixedGuestsKeepPaidRateWhileCapacityHalves`.

**Cause.** A trace showed that the mixed guests missed 6 to 8 s after the capacity had halved, during a checkpoint. Its share was 5%, but at least
200 IOPS, which is a quarter of those devices. Also, a catch-up was charged one paid I/O for each 16 KiB, even if that was four scattered blocks.

**Fix.** The 200 IOPS shrink with the spare capacity. A copy is charged for each contiguous range.

| Change | Recovery after a stall, 24 seeds (target 0.5) | Mixed guests, 18 seeds (0.9) |
|---|---|---|
| None | 0.40; 2 miss | |
| The charge of copies, also in the next four rows | 0.43; 2 miss | 0.85; 2 miss |
| Rounds of at most 250 ms when oversubscribed (dropped) | 0.29; 1 misses | |
| The divisor rises by 10% for each length of the write backlog (dropped) | 0.51 | 0.87; 1 misses |
| The same with 5% (dropped) | 0.44; 4 miss | 0.93 |
| The checkpoint's share (chosen) | 0.56 | 0.92 |
| That without the charge of copies | 0.44; 1 misses | 0.92 |

The other `MoveUnderLoadTest` went from 0.84 to 0.96. The first guess, that the copies alone were the cause, was wrong. The recovery has little margin by its nature:
during the rebuild one device of 1,000 IOPS gets up to 86% of the writes of eight volumes, which leaves each about 105 of its 200.

**Tests.** `DeviceSchedulerTest.CheckpointTakesOnlyItsShareOfASlowDeviceWithoutSpareCapacity` and
`OversubscribedRebuildTest.CatchUpOfScatteredBlocksTakesOnlyItsShare` (11.3% before, 9.2% after).

**Cost.** On a saturated device, checkpoints take longer below 4,000 IOPS, and so does a catch-up of scattered blocks.

**Still open.** The test of the mixed guests ends early in the checkpoint. Through all of it, 12 seeds gave 0.71 to 0.77 before and give 0.86 to 0.91 now.
The paid rates take 84% of the devices, syncs about 8%, and the checkpoint 5% rising to 12%, which exceeds 100%. `PaidRateMissTest` now runs that long.
After other changes of the timing, one of 24 seeds again missed the recovery's target, with 0.485. It is the expected failure `MoveUnderLoadMissTest`.
