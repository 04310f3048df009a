# A returned disk does not rejoin its root group while another node is down (open)

**Found by** an independent tester (a model; part: core), with `returned_disk_never_rejoins_root_group`. Release 4020294 has it too.

**Symptom.** With three storage nodes, destage waits until the third returns, although two racks have a working drive.

**Cause.** The returned disk is an outgoing member. It can join only after its handover, which waits for the absent disk that had replaced it.

**Not coded.** A running outgoing member could become a joining one if the group lacks its rack. That skips the handover of roots that only it may have after a rollback of etcd, so it needs
a safety argument and the random tests of roots.

**Test.** `ReturnedDiskRejoinsWhileAnotherNodeIsDown` is the expected failure.
