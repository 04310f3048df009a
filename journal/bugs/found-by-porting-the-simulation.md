# Bugs that the simulation found when it moved to stripes

| Symptom | Cause | Fix | Test that failed |
|---|---|---|---|
| A detach waited for the storage nodes. A volume without a root could be neither detached nor deleted | Recovery left the seal to the session, which starts only with the root | It seals by itself if the root is refused or takes over 100 ms | `CopyReleasesLeaseOfDetachedVolume`, `MirrorAloneHoldsTheLog*`, 1% of the random seeds |
| After an owner's crash, dirty data kept one copy for as long as the root was unreachable | Only the session repaired fragments | Recovery repairs them while it waits for the root. It does not while the root is refused | `OwnerIsCopiedAgainOnlyAfterCrash` |
| A volume stayed refused as rolled back after a long recovery | The lease's own root changes raised the anchor above the root that it had acquired | An anchor of the lease's epoch is no evidence | `OwnCommitsDuringRecoveryAreNoRollbackOfTheRoot`, 3% of the random seeds |
| A host could forge a capability. No release had this | A refactoring dropped the signature check for holders | The check is back | `CapabilityIsUselessUnlessAManagerSigned*` |
| A restore listed a deleted volume as refused | It counted hidden records | It skips them | `DeletionInTheBackupRenamesNoLaterVolume` |
| After a drive's loss, groups stayed degraded and `node remove` never ended | The only candidate was an outgoing member of the group, whose release waited for the lost member | It is released once its own replacement and all reachable members are complete | `RandomMachineLossTest.StorageLoss*`, up to 3 of 30 seeds |
| A slow drive stalled writes for 0.77 s after each readmission | It was suspended again only after two hosts had waited 500 ms | A recently suspended drive's own latency suffices, above 20 ms and four times the median | `ReadmittedNodeThatIsStillSlow*` |
| Without any fault, a cluster whose drives were mostly in one rack got 8 more groups each second, and was never healthy. A slow CPU was the wrong first guess | Rebalancing moved the one group outside that rack into it, and the planner then created another | The last such group stays | `PlansEndAlthoughOneRackHasMostDrives` |
| A unit awaited repair forever although it could be decoded | Each hedge restored the list of sources, so an outgoing member without the unit and a dead one took turns | A hedge restores no source of a pending index, and none after 30 s | `UnitIsDecodedIfOneOutgoingMemberLacksIt*` |

One more was found by reading, and has no test that failed: a node synced its metadata position before it acted on a new placement map, but
not before a change of the groups. It now does.
