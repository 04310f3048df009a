# Other volumes took the space of dirty data that waited (partly fixed)

**Found by** an independent tester (a model; part: core), with `delayed_dirty_data_does_not_fit`.

**Symptom.** A host was cut off from the storage nodes with 30 MiB of dirty data, while another host filled the cluster. Afterwards that data did not fit, and the
volume's discard waited behind it.

**Cause.** The shares divide the drives' free bytes. They assumed that what a host has admitted reaches the drives before the others have used much of the rest.

**Fix.** Above a fill of 60%, each manager asks the hosts for their volumes' dirty bytes. It adds those of a volume that has destaged nothing since the previous
survey to the margin. A silent host counts with its last report. Data that is being destaged does not count, or a busy writer's share would oscillate.

**Not chosen.** A fixed margin for all hosts' dirty limits needs no survey, but would withhold that space always, and exceed a small cluster. Restarting a waiting commit
with the later discard helps only if that discard covers the dirty blocks themselves.

**Two later fixes.** A manager knew nothing of a holder that had been down or recovering since the manager's start or since a fill of 60%. Each host shard now reports the size of every
volume's records in its log, in a field of its own, because the health and the planned stop decide by `dirty_bytes`. A volume whose holder reports nothing counts with the largest copy. That size
includes a page for each record, so it overstates small writes up to twofold.

While no manager ran, an idle host kept its old share although another filled the cluster. Such a host already asks one random storage server a second for the group table. The answer now has the
free bytes of that server's drives, which lower the host's share like those in the response to a write. Peers of earlier releases ignore both fields.

**What remains.** A cluster that goes from 60% to full within about a second outruns the first survey and the hosts' polls (`HostThatRestartsBeforeTheFirstSurvey*`, an expected failure). I had
blamed that test's failure on the missing report. One server a second is a small sample of a large cluster: an idle host learns of only a part of the space that others use while no manager runs. A volume whose copies are all on silent
hosts is still unknown to a new manager. The volume then waits until another one frees space or a drive is added.

**Tests.** `WaitingDataTest.OtherVolumesLeaveSpaceForAHostThatCannotDestage`, `HostThatRecoversWhileTheClusterFillsKeepsItsSpace` and `IdleHostAdmitsOnlyWhatFitsWhileNoManagerRuns` each fail without their fix.

**Cost.** Above 60%, each manager asks 50 host shards a second for a report.
