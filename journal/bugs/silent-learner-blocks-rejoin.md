# A silent learner kept restarted etcd members out

Found by an independent tester (a model), whose part was "restore". The script is
`silent_learner_blocks_rejoin.py`. A restarted member still waited after 60 s, although the others had a
quorum.

## Cause

etcd allows one learner, and the wrapper removed an overdue one only if its port refused the probe.

## Fix

Any learner is removed after 20 s, measured for each learner. It joins again at its next start.

## Test

`EtcdMaintenanceTest.SilentLearnerDoesNotKeepARestartedMemberOut`.
With the timeout disabled, it failed in one run of two.
