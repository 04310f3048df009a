# A manager whose watch lagged delayed a host's start

**Found by** `HostRestartTest.IgnoresEarlierAttachmentInLaggingManagerCache`, once other changes let the fragment open before the host's crash. Service took 4.9 s instead of 2 s.

**Cause.** A host registers with the epochs in its log. One above the cached record may show a rollback of etcd, so the manager waited for its whole cache to catch up.

**Fix.** It first reads such a record from etcd, which also puts it into the cache. Only an epoch that is still ahead leads to the former check.

**Test.** That one, unchanged.
