# A closed connection's partial write of a bad block stopped the volume

**Found by.** An independent tester (a model) whose part was the latest fixes. Script: `closed_write_of_bad_block_stops_volume`.

**Symptom.** After the guest had reconnected, every request hung. It was a regression of [the wait for a bad
block](rebuilt-bad-block-fails-reads.md), although a group whose nodes are all down makes a read wait too.

**Cause.** The write waited for the rest of its block, and later requests waited for the write (I11). A close dropped only
the pieces that had not been admitted.

**Fix.** It also drops those that wait for an edge read. They have no record yet.

**Test.** `WriteSchedulerTest.CancellationEndsAWriteThatWaitsForItsEdgeRead` failed before the fix.
