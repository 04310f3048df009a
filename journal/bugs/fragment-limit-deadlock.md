# A new lease deadlocked at 128 fragments

Found by an independent tester (a model), whose part was "clients". The script is
`fragment_limit_deadlock.py`. The volume stayed down after the backend had returned.

## Cause

The seal and the next fragment shared a transaction that the limit rejected, and destage needed the seal.

## Fix

A fragment opens up to a limit of 256, and the holder seals alone if that is reached. See also
[bugs/flapping-mirror-stops-guest.md](flapping-mirror-stops-guest.md).

## Test

`LogLivenessTest.RestartWithManyFragmentsDestagesAndServes`.
