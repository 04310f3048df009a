# A restore refused a volume that no discarded branch had changed

Found by seed 40103 of the random restore simulation. etcd was rolled back by a few revisions.

## Cause

A host had received a record that was newer than its manager's watch, and so than its position. The rolled-back etcd contained that position,
so the host followed it. The restore then took the record for a change on the discarded branch.

## Fix

Each recent entry has the term of the position that came with it. If the source had that term at the entry's revision, the entry is its own.

## Test

`HostBranchRestoreTest.RecordThatAHostTakesToARolledBackEtcdIsNoChangeThere` failed before the fix.
