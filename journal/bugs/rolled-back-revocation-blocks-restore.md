# A rolled-back revocation made the restore wait for ever

**Found by** an independent tester (a model; part: upgrade), with `rolled_back_revocation_blocks_restore`. The restore
waited for a running host whose certificate the manager rejected.

**Cause.** The manager enforced the revocations of an etcd that it knew to be rolled back.

**Fix.** Once the restore has selected its source, the manager applies that source's revocations if they are later. The
restore would write them anyway, so this trusts nobody more.

**Test.** `test_rolled_back_revocation_does_not_keep_a_node_from_reporting`.
