# Two starts from one copy of etcd refused every volume

Found by a seed of the random simulation. etcd was started twice from the same current copy, and half of the keepers
followed each start before a witness reported.

## Cause

Neither branch had a majority, although they differed only in terms and registrations.

## Fix

A source is also proven if every keeper is present, and none has a command after its branch point.

## Test

`RestoreFaultTest.KeepersOnTwoBranchesWithoutCommandsProveARestore`.
The test fails with the fix disabled.
