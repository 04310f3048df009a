# A cache device with bad sectors stays failed

**Found by.** Simulator seed 2165791, the only failure among seeds 2100001 to 2200000 at commit eee1a61.

**Symptom.** The injector damaged over a dozen blocks of one cache device, the first one included. The volume was destaged and moved.
A minute later, `status` still said that the device had completed no read for 10 s, and health stayed `degraded`.

**Cause.** After a read error, the log probes the first pages of its two checkpoint copies. The seed damaged both (blocks 0 and 4).
An idle log writes no checkpoint, so nothing healed them. The report was right in one sense: that device could not have been opened again.

**Fix.** A failed probe requests a checkpoint, which rewrites both copies. With only this change, the seed passed.

**Rejected.** Probing other pages. The device would count as healthy, and fail at its next start.

**Test.** `HungReadTest.UnreadableCheckpointsAreRewritten`.
