# A read that waited for a bad block took a neighbour's rate

**Found by.** An independent tester (a model) whose part was the latest fixes. Script: `waiting_bad_block_read_skews_neighbours`.

**Symptom.** Another volume of the host fell from 1,750 to 650 IOPS. It was a regression of [that wait](rebuilt-bad-block-fails-reads.md).

**Cause.** I had reused `kUnavailable`, after which the host avoids the shard for all volumes. The read was repeated every 50 ms, uncharged.

**Fix.** The replicas answer `kNotFound`, which says nothing about the shard. The host repeats the read with a backoff of up to 1 s,
and each repetition passes the volume's pacer.

**Test.** `RebuiltBadBlockTest.WaitingReadIsRepeatedOnlyOnceASecond` failed before the fix.
