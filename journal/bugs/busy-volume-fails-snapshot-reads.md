# Reads of an intact snapshot failed while its volume was overwritten

**Found by** an independent tester (a model; part: record), with `busy_volume_fails_snapshot_reads`.

**Symptom.** With 150 ms of delay, an export returned `EIO` after 40 s, and a clone's read never ended.

**Cause.** The lease holder deleted checkpoints, commit records and leaves regardless of other hosts' readers. A slow reader lost every
race, and gave up after 20.

**Fix.** A reader that fails on a new root pins its next one. The pin rides on the read of the root and lives in the replicas' memory. The
holder learns it from the responses to its commits, and defers deletions, and the anchored checkpoint by which the servers sweep. That needs
no manager and no new connection. A reader that keeps up pins nothing.

The limit of 20 is gone. An error is final if the root is unchanged, or if it recurs under a root that was current after its first
occurrence. `volume check` pins its repeated attempts too.

| Rejected, by reasoning | Why |
|---|---|
| Loading commit records in parallel | It moves the limit |
| A reference in the root | It needs a manager and a commit, and a dead reader keeps it |
| A fixed delay before each deletion | Every volume pays for it, and some reader is slower |

**A mistake.** At first a pin's timeout doubled with every attempt, so a reader whose reads hung kept about 2.5 times the volume's space.
It now doubles only after an attempt that ended with an error. The first version of the tests pinned nothing: the reader's map had no leaves,
because it was loaded before the first checkpoint.

**Tests.** `DistantReaderFinishesAndThenPinsNoSpace` had no reply for 60 s before. `HungReaderKeepsNoPin` bounds the space.

**Cost.** While a slow reader works, its volume keeps the garbage of that time, for at most 30 minutes. Three new fields in the root service.
