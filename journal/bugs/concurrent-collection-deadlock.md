# Concurrent rounds of collection deadlocked a full cluster

**Found by.** An independent tester (a model) of overload. Script: `concurrent_collection_deadlocks_full_cluster`.

**Symptom.** 64 guests ran `fstrim` at once in a full cluster. The stored data grew to the end of the reserve and stayed there, and every write waited.

**Cause.** Hold and wait. Each round stored its first stripe in the reserve, and retried its second for ever.

**Fix.** A round's writes fail instead of waiting for space. The round deletes its copies, and returns at half the size after a random delay that doubles. Checkpoints and commit
records still wait, since the rounds now always release what they hold. Units above 64 KiB leave a sixteenth of the reserve, so that a round that has written its stripes can write its record.

**Rejected.** A reservation on the drives before the round needs a protocol with expiry, on drives that the round has not chosen yet.

**Wrong turn.** The fake store first asked its random `is_write_blocked` twice, and so reported no space at random. That broke a test of the garbage bound, which I took for an effect of another change.

**What remains.** Checkpoints do not release their pages. All maps together are smaller than the reserve by estimate, and nothing enforces that.

**Tests.** `FullClusterTest.RoundThatDoesNotFitReleasesItsSpaceAndShrinks` fails without the fix. `UnevenDrivesTest.ConcurrentCollection*` runs 20 volumes on real servers, and passes without it too.

**Cost.** A round that finds no space has read and written its blocks for nothing.
