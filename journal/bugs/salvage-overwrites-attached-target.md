# A repeated salvage overwrote a guest's writes after a restore

Found by an independent tester (a model), whose part was "operator". The script is
`salvage_overwrites_attached_target.py`. The restored target was `salvaging` again, and the advised repetition
overwrote thousands of its blocks.

## Cause

Completion is in the name record. The restore kept an older one beside the newer, attached volume record.

## Fix

Only a complete copy can be attached, so an attachment generation above zero proves completion. A salvage
never writes such a volume.

## Test

`SalvageTest.AttachedTargetWithOlderNameRecordIsNeverOverwritten`.

## Costs and alternatives

The older name record lacks the unreadable ranges of the last batches. A salvage under a new name lists them.
