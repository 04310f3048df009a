# A superseded write was acknowledged during a group snapshot

**Found by.** A developer (a model), by reading. It was not reproduced on real processes.

**Cause.** After a mirror's replacement, a write that a later one overlaps is sent again only in part, and completes from a separate list.
That list bypassed the pause of a group snapshot. Such a write could commit after its volume's cut and be acknowledged at once, and the guest's next write could precede another volume's cut.
The group then held a state that never existed (B9).

**Fix.** `CommitQueue::pop_record` requires the pause, and completes those writes through it.

**Test.** `CommitQueueTest.B9SupersededWriteIsNotAcknowledgedDuringAGroupSnapshot`.
