# A waiting discard stopped the volume's other writes (partly open)

**Found by.** An independent tester (a model) whose part was the latest fixes. Script: `waiting_discard_stalls_writes`.

**Symptom.** A trim of 44 GiB in partial chunks stalled small writes for up to 1.8 s, and for a whole outage of the
backend, at 1% of the dirty budget. It was a regression of [another fix](bug-discard-blocks-own-writes.md).

**Cause.** Admission has one queue, so a write waits behind every delayed discard. I had allowed for one
waiting discard, not 64. Partial chunks cost up to 128 times as much for each byte, so ordinary sizes reached the limit.

**Fix.** Only whole chunks count towards the limit, which undoes the other fix for partial ones. With a budget of
512 MiB it takes 2 TiB, where the earlier bug was worse.

**Still open.** Beyond that limit, writes wait behind the discards. Letting them pass changes the order of admission,
and was not tried. A long trim of partial chunks can again fill the budget with records that are slow to destage.

**Tests.** `DiscardAdmissionTest.WriteDoesNotWaitForDiscardsOfPartialChunks` failed before the fix.
`WriteDoesNotWaitForADelayedDiscard` is an expected failure.
