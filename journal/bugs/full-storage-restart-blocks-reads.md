# A restart of full storage nodes stopped reads

**Found by.** An independent tester (a model) whose part was "backend". Script:
`full_storage_restart_blocks_reads`.

**Symptom.** After a restart of full nodes, half of the reads of an idle volume hung. Adding nodes did
not help.

**Cause.** Each replica had given its last slots to other unfinished writes. Catch-up had to copy those
of its peers, and failed with `kNoSpace` on all three.

**Fix.** A complete in-sync replica notes the versions that do not fit (`MissingBlocks`) and counts as
caught up. It refuses reads of exactly those blocks, which a peer has, and keeps trying to copy them.
Meanwhile it joins no zero ranges, and a joining replica must merge all in-sync ones.

**Rejected.** Ignoring what does not fit: the replica cannot tell an unfinished write from one that it
acknowledged and lost (I15).

**Test.** `FullStorageTest.RestartedReplicasServeAllButTheBlocksThatDoNotFit`, which also adds nodes.
