# After a restore, the conversion could take an evicted replica for the only complete one

An independent tester (a model; part: operator's tools) listed it as a lead, by reading.

**Cause.** A restored map may be outdated, so any replica with a marker counts as complete. The freeze waited for every
node, but not for its device. If the in-sync replicas' nodes started without their devices, an evicted replica was the only
one, and a replica that reports after the freeze cannot replace it.

**Fix.** An unverified group has no complete replica for readers until one device that the map lists as in sync has reported,
or until those nodes are removed with `--accept-rollback-risk`. A freeze that an earlier release began keeps its groups.

**Wrong guess.** The first fix made the freeze itself wait. A backup from before a finished conversion then blocked for good,
since no device has a store any more; `test_backup_from_before_the_conversion_finds_the_converted_roots` showed that.

**Cost.** After a restore, a group whose in-sync devices are all lost fails its reads until that command.

**Tests.** `ConversionTest.UnlistedReplicaOfARestoredMapCountsOnlyOnceTheListedNodesAreRemoved` and
`FrozenChunksTest.UnverifiedGroupAwaitsOneInSyncDevice`.
