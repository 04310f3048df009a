# One loss refused a volume whose recovery waited for the storage nodes

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`loss_during_backend_wait_refuses.py`. Both hosts crash and return while the storage nodes are down, and the
lease holder is then lost. The volume needed `--accept-rollback-risk`, but no data was lost. No release had
this bug.

## Cause

The seal waits for the backend's evidence of [a joint rollback](joint-log-rollback.md). Until then only the
holder's memory has the end that both copies reported.

## Attempts

Sealing first avoided this, but [lost acknowledged writes](unverified-seal-discards-log.md). Not waiting
serves old data. Both are worse than a refusal, so the wait stays.

## Fix

After 0.5 s of that wait, and once the old read lease is over, the holder stores the end in etcd without sealing.
A single restarted copy is believed if it ends exactly there, and the backend is still asked. A longer copy shows
that the stored end came from old images, so it is not believed alone.

Storing the end did not suffice. Under load one copy lacks the last records, and the loss of the other one refused
the volume even while the holder ran. The holder now also completes each copy from the other during the wait.

Attacking the fix showed a wrong read that was older than it. A current device that replaced an old image during the
wait was ignored, and the seal discarded its records. Recovery now inspects the copies again after a long wait,
and starts anew if one has restarted.

## Tests

`JointRollbackTest.*WhileStorageIsSilent*`, `BackendShowsRollbackToSurvivorOfLoss` and
`RecoveryPlanTest.RestartedCopyAloneCountsOnlyAtObservedEnd`.

## Costs

One more etcd commit for each volume that waits. A loss in the first second of the wait is still
[a loss with a crash](loss-and-crash-refuse.md), as is any loss under managers of an earlier release. The survivor's
records get a new second copy only after the wait.
