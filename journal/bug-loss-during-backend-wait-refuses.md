# One loss refuses a volume whose recovery waits for the storage nodes

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`loss_during_backend_wait_refuses.py`. Both hosts crash and return while the storage nodes are down, and the
lease holder is then lost. The volume needs `--accept-rollback-risk`, but no data is lost. It is still open, and
no release had it.

## Cause

The seal waits for the backend's evidence of [a joint rollback](bug-joint-log-rollback.md). Until then only the
holder's memory has the end that both copies reported.

## Attempts

Sealing first avoided this, but [lost acknowledged writes](bug-unverified-seal-discards-log.md). Not waiting
serves old data. Both are worse than a refusal, so the wait stays.

One fix is left to try, for lack of time: store the observed end in etcd without sealing, and believe a single
restarted copy that reaches it, still subject to the backend's check.

## Test

`JointRollbackTest.LossOfHolderWhileStorageIsSilentNeedsNoOperator` is an expected failure.
