# Writes stalled for 10 s after a partition had ended

**Found by.** An independent tester (a model) of the core. Script: `destage_stalls_after_partition`.

**Symptom.** Two storage nodes were cut off for 17 s. Guests then stalled for 9.6 s more, and the nodes were suspended six times as slow.

**Cause.** A connection was probed only after an abandoned call. A write to a replica that cannot be evicted is abandoned only after
30 s, so its connection waited for TCP's doubled retransmission timeout.

**Fix.** A host probes the connection of a shard that it has awaited for 1 s, [if its control channel is silent too](slow-link-livelocks-destage.md).
The script's stall is now 0.3 s, without a suspension.

**Cost.** A write to a node that is paused for 4 to 9 s is sent again.

**Test.** `PartialPartitionTest.WriteDoesNotWaitForRetransmissionAfterTwoRacksReturn`.
