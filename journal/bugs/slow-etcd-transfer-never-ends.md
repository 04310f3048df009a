# An etcd member whose snapshot took long never rejoined

Two leads from reviews by a model. A restarted member discards its disk and receives a snapshot, of up to 512 MiB at
fleet size.

## Cause

The member started again after 30 s without a log. With five members, a second one that waited to join also removed it after 10 s.

## Fix

The 30 s count from the last growth of the member's directory. A waiting member leaves a learner's first attempt alone
for up to 10 minutes while its wrapper answers.

## Test

`EtcdMaintenanceTest.SlowTransferIsEndedNeitherByItsMemberNorByAWaitingOne` imitates the transfer with a growing file.
A real snapshot of that size over a slow link was not run.
