# A restored old placement map made storage nodes erase their data

**Found by.** An independent tester (a model) whose part was "restore". Script: `old_map_erases_groups`.

**Symptom.** After a restore from a backup that predated three storage nodes, a third of the groups were
on no device.

**Cause.** A shard erased every group that its map did not give it.

**Fix.** A restore that cannot prove its map current sets `needs_inventory` on each shard and
`is_unproven` on each group. A shard that is new to the map but has records gets the first flag too. Such
a shard erases nothing and reports its groups, and the planner retains it in each. In an unproven group
the complete holders become in-sync replicas, so a salvage finds the data. A device that is newer than
the map keeps its markers, and records with a newer `loss_version` are not erased.

**Rejected.** Adopting any complete unlisted holder of a lost group would serve a replica that was
evicted long ago, so it needs the restore's flag. Letting a former holder push its data to the members
would give every storage node access to every group (I23).

**Limit.** A group whose loss was accepted after the backup keeps its data but stays lost until `node
abandon` is repeated.

**Tests.** `DataRetentionTest.GroupsThatMovedAfterRestoredMapAreFound` and
`DevicesThatWereReplacedAfterRestoredMapStillCount`.
