# Destage retries for one unreadable record filled the cluster

An independent tester (a model) found it in its part `writelog`. The script is `destage_retries_fill_cluster`.
With both hosts of an earlier write down, every drive grew by 40 MB/s until all volumes' writes stopped.

**Cause.** A span failed at its unreadable round, and the retry 100 ms later staged the earlier rounds again into the
same uncommitted batch, which only a commit frees.

**Fix.** An unavailable round is repeated in place for 2 s. After that, or at once for a damaged record,
`discard_writes()` drops the staged entries and deletes their stripes, and `LogDamageTracker` repeats only the read of
the one extent. The span starts again when that read succeeds.

**Rejected.** Only resuming at the failed round bounds the space, but keeps staged extents, behind which a
[salvage waits](salvage-waits-for-interrupted-destage.md).

**Test.** `UnreadableRecordTest.StalledDestageKeepsNoStripesAndResumesWithTheCopy` and
`DamagedMapTest.DiscardedExtentsLeaveNoStripeAndNoEntry`.

**Cost.** After a stall of over 2 s, the span's earlier rounds are written a second time.
