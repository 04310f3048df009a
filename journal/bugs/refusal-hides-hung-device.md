# A hung storage device stalled destage for 30 s after its shard had refused a write

**Found by.** A developer (a model), in a trace of the test for a [slow disk during a rebuild](k13-slow-disk-during-rebuild.md).

**Symptom.** The node was suspended after 30 s instead of 1.5 s. It needs only a host with an outdated map, as
after any change of the placement.

**Cause.** A host does not report a shard whose last answer was a refusal, such as `kConflict`. The repeated
write hung, so that stayed the last answer until the write's timeout.

**Fix.** A refusal exempts a shard only until it has been silent for the usual threshold, plus the longest backoff.

**Test.** `RecoveryProgressTest.HungDeviceIsEvictedAlthoughItRefusedAnOutdatedMap`, which failed before the fix.
