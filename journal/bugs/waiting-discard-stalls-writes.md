# A waiting discard stopped the volume's other writes

**Found by.** An independent tester (a model) whose part was the latest fixes. Script: `waiting_discard_stalls_writes`.

**Symptom.** A trim of 44 GiB in partial chunks stalled small writes for up to 1.8 s, and for a whole outage of the
backend, at 1% of the dirty budget. It was a regression of [another fix](discard-blocks-own-writes.md).

**Cause.** Admission had one queue, so a write waited behind every delayed discard. I had allowed for one
waiting discard, not 64. Partial chunks cost up to 128 times as much for each byte, so ordinary sizes reached the limit.

**First attempt.** Counting only whole chunks moved the threshold to 2 TiB, and let a long trim of partial chunks
delay the destage of later writes again.

**Fix.** Delayed discards have their own queue. A write waits only if it overlaps a piece of that queue, and partial
chunks count again. The backlog now includes the exact cost of uncommitted discards: the estimate took every
uncommitted record for one, so a busy writer would have starved them.

**Cost.** Beyond the limit, discards still take as long as their destage. Applying the limit only to a saturated
backend was rejected, because terabytes are acknowledged before the first destage round shows the saturation.

**Tests.** `DiscardAdmissionTest.WriteDoesNotWaitForADelayedDiscard` failed before the fix. `WriteSchedulerTest`
covers partial chunks, cancellation, and the order of overlapping pieces under random limits.
