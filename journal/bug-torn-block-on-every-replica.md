# A power loss during destage can tear a block on every replica (open)

**Found by.** It was known from the project's documents and history.

**Symptom.** If both logs of the volume are lost too, nothing repeats the write, and `volume salvage`
lists the block as unreadable.

**Cause.** Data is [overwritten in place](interrupted-storage-writes.md) before its checksum is
journaled.

**Attempt.** A prototype (commit 86fe9ab) put each round's data into its journal entry, wrote it in place afterwards, and
repeated the last entry's writes at a start. It needs no third sync, and the test below passed with it.
But it writes every byte twice: 14 of the 36 rate-control tests of the backend failed, with worst windows
down to 0.12 of the paid rate.

**Second attempt.** Commit c7f5823 sends a write to one in-sync replica only after another has synced it, so
one of them always has an intact block. The test below passed with it, and it needs no new format. But it doubles
the latency of destage, and three rate tests failed: mixed guests fell to 0.76 while the capacity halved, a writer with a
budget of 2 s to 0.03 when a node stopped, and writers on saturated links to 0.93. A test counted 59 syncs for a limit of 48.

**Decision.** Neither was kept, because they break P4 with no fault or one, and this bug needs a power loss and two
lost logs. What they save is small: the latest
acknowledged contents of such a block were in the two lost logs, the volume is refused, and the block
gives an error, never wrong data. Writing out of place would avoid the second write, but needs a block
allocator and a new format.

**Test.** `KnownLimitsTest.PowerLossDuringOverwriteLeavesEveryBlockReadable` is an expected failure.
