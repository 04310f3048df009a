# After a restore, the conversion could take an evicted replica for the only complete one

An independent tester (a model; part: operator's tools) listed it as a lead, by reading.

**Cause.** A restored map may be outdated, so any replica with a marker counts as complete. The freeze waited for every
node, but not for its device. If the in-sync replicas' nodes started without their devices, an evicted replica was the only
one, and a replica that reports after the freeze cannot replace it.

**Fix.** The freeze also waits until each unverified group has one device that the map lists as in sync, or until those
nodes are removed with `--accept-rollback-risk`. A freeze that an earlier release began does not wait.

**Cost.** After a restore, the loss of all in-sync devices of one group stops the whole conversion until that command.

**Tests.** `ConversionTest.RestoredMapIsNotFrozenWithoutAnInSyncDeviceOfEachGroup` and
`FrozenChunksTest.UnverifiedGroupAwaitsOneInSyncDevice`.
