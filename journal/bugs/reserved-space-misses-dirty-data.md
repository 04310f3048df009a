# The space reserved for waiting dirty data was given away

**Found by** an independent tester (a model; part: core), with `reserved_space_misses_dirty_data` and `rack_rebuild_takes_reserved_space`.

**Symptom.** Another volume filled the cluster, and acknowledged dirty data then did not fit, in spite of [the reserve](waiting-dirty-data-does-not-fit.md).

| Case | Cause | Fix |
|---|---|---|
| A slow link | A volume that had destaged one byte since the previous survey reserved nothing | It reserves its dirty bytes less those that it has destaged since then |
| A manager's restart | Its first shares preceded its first survey, and a first report counted as destaging | Above a fill of 60% it publishes no share before that survey |
| A host's restart | A holder reports no dirty bytes until it has recovered the log | That report does not replace the previous one |
| Undestaged snapshots | The reserve was limited to the volume's size | The limit has that size once more for each such snapshot |

**Tests.** `WaitingDataTest.RestartedManagerKeeps*`, `HostThatRestartsInAFullCluster*` and `WaitingSnapshotTest` failed without their parts. Only the script covers the slow link.

**The script's host restart** precedes the first survey, so there is no previous report. [The sizes of the log's copies](waiting-dirty-data-does-not-fit.md) now replace it,
unless the cluster fills before the first survey (`HostThatRestartsBeforeTheFirstSurvey*`, an expected failure).

**Cost.** Above 60%, the shares also leave out most dirty data that is being destaged. A refused volume keeps its last reserve until it is deleted.

**Open.** The rebuild of a rack can take the reserve, since repair leaves only 1/32 of each drive (`RebuildOfARackLeavesSpace*`, an expected failure). Subtracting the dirty data from that
floor [was tried and reverted](rack-rebuild-takes-reserved-space.md): the shares became zero in a cluster that was not full.

**The script still fails at times (open).** On 286de87f and a loaded machine, an independent tester (a model; part: the final check) saw `snapshots` and `manager_restart` fail once each, and the control, a partition
alone, in one of two runs. All three had passed for the fix's author. The cluster fills in about 3 s, so the survey probably comes too late; that is a guess. `HostThatRestartsBeforeTheFirstSurvey*` covers only a missing first report.
