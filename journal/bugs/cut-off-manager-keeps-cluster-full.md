# One manager's broken link kept writes blocked after space was freed

**Found by.** An independent tester (a model) of the core. Script: `cut_off_manager_keeps_cluster_full`.

**Symptom.** With the link between one manager and one storage node down, a discard freed the drives, but the hosts that polled that manager stayed stopped. After that manager's restart they had no limit at all.

**Cause.** Witnesses refute the suspension of such a drive. The manager then kept its last polled space, or published nothing if it had never polled it.

**Fix.** It asks the witnesses for that server's space, with the new `GetDriveSpaceRequest`.

**Test.** `FullBackendTest.ManagerThatCannotReachADriveLearnsItsFreedSpace`.

## A manager that reaches no storage node

An independent tester (a model; part: core) showed the same with `manager_without_storage_keeps_cluster_full`. That manager has no witness, and kept publishing its last share.
It now publishes none. A host that gets none asks the next manager, if its share is zero or it has never had one. Otherwise it stays, since the next one may be down.
`CutOffManagerTest` covers it. Writes still wait while no manager reaches the storage nodes, because a deletion's response has no free space.
