# The metadata replicas never followed a restore of 70,000 volumes

Found by an independent tester (a model), whose part was "sizes". The script is `replica_sync_livelock.py`.
The manager stayed at 98% of a core with health `ok`, and the next restore refused every volume.

## Cause

A restore changes every record. Nine keepers asked for all of them with a timeout of 1 s, and asked again at
once.

## Fix

Transfers consist of pages of about 1 MiB, and a timeout repeats only one page. `status` is `degraded` while a
replica lags by 10 s. In the script the manager now uses 3% of a core, and the second restore refuses nothing.

## Test

`RestoreFaultTest.ReplicasFollowARestoreWhoseChangesTakeSecondsToSend` failed before the fix. So did
`ReplicaThatLagsDegradesTheHealth`.
