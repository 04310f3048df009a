# Other volumes took the space of dirty data that waited (partly fixed)

**Found by** an independent tester (a model; part: core), with `delayed_dirty_data_does_not_fit`.

**Symptom.** A host was cut off from the storage nodes with 30 MiB of dirty data, while another host filled the cluster. Afterwards that data did not fit, and the
volume's discard waited behind it.

**Cause.** The shares divide the drives' free bytes. They assumed that what a host has admitted reaches the drives before the others have used much of the rest.

**Fix.** Above a fill of 60%, each manager asks the hosts for their volumes' dirty bytes. It adds those of a volume that has destaged nothing since the previous
survey to the margin. A silent host counts with its last report. Data that is being destaged does not count, or a busy writer's share would oscillate.

**Not chosen.** A fixed margin for all hosts' dirty limits needs no survey, but would withhold that space always, and exceed a small cluster. Restarting a waiting commit
with the later discard helps only if that discard covers the dirty blocks themselves.

**What remains.** A manager knows nothing of hosts that have been down since its start or since a fill of 60%. While no manager runs, an idle host keeps its old share
although another fills the cluster (the script's `--managers`). The volume then waits until another one frees space or a drive is added.

**Test.** `WaitingDataTest.OtherVolumesLeaveSpaceForAHostThatCannotDestage`.

**Cost.** Above 60%, each manager asks 50 host shards a second for a report.
