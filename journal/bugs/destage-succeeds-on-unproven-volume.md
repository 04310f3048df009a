# `volume destage` succeeded for a volume that a restore had refused

Found by an independent tester (a model), whose part was "operator". The script is
`destage_succeeds_on_unproven_volume.py`. It reported `dirty_bytes=0`, and `node drain` called the host with
the log empty.

## Cause

The refusal clears the fragments, and the commands took that to mean no dirty data.

## Fix

`volume destage` fails, `volume show` has no statistics, and a drain waits while such a volume exists and the
host's log is not empty.

## Test

`UnprovenRestoreTest.UnprovenVolumeIsNeverReportedAsDestaged` and
`HostWithTheLogOfAnUnprovenVolumeIsNotDrained`.
Each fails with its check removed.
