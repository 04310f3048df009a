# Large discards lengthened a migration's pause to seconds

Found by an independent tester (a model), whose part was "clients". The script is
`discards_lengthen_migration_pause.py`. After ten passes of `fstrim` the pause was 2.5 to 4.3 s.

## Cause

The destination swept its whole cache index for each discard record, and applied its backlog after the source
had released the lease.

## Fix

The destination remembers which MiBs have hot blocks, and searches only those. If discards remove more than 1
GiB of them during the pause, it drops the hot set instead. The script's pause is now 23 ms.

## Test

`MigrationTest.LargeDiscardsDoNotLengthenThePause`. Its first version passed without the fix, because sweeps
take no simulated time without a CPU model.
