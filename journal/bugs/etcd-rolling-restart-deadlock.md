# A quick rolling restart left etcd without a quorum

Found by an independent tester (a model) that recorded requests under faults. The script is
`etcd_rolling_restart_deadlock.py`. Every member ran, but two waited for the third, which waited for a quorum.

## Cause

A starting etcd is silent until it has had a quorum, so its promoter tells the waiting wrappers that it runs. The
promoter exited once the member had a name and voted, but the temporary etcd of `initialize_learner` can have published
that name.

## Fix

The promoter exits only after its own member has answered it.

## Test

`EtcdMaintenanceTest.QuorumReturnsIfTheOthersRestartBeforeAPromotedMemberAnswers`. The script's default mode waits for
the promoter's early exit in its setup, so it needs that line removed.
The test fails with the fix disabled.
