# An interrupted repetition of a restore refused every volume

Found by an independent tester (a model), whose part was "restore". The script is
`repeated_restore_refuses_all.py`. etcd and all disks were intact, but the replicas had not fetched the
generation of the first restore.

## Cause

Only a session that began in the state `ACTIVE` used etcd's own contents.

## Fix

`GenerationRecord.contents_revision` says whether etcd's keys are still a source, and for which revision. It
is cleared only before a plan from another source overwrites them. A plan from etcd itself can be applied to
its own partial result: deletions come first, and the id counter last. An etcd that contains every reported
position needs no replica as proof.

## Test

`RestoreFaultTest.InterruptedRepetitionUsesEtcdWhileTheReplicasAreAGenerationBehind` failed before the fix.
