# A device whose log area failed every read stayed a verified copy

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`unreadable_log_area_stays_a_copy.py`.

## Cause

[The probe](unreadable-cache-stays-a-copy.md) reads only a checkpoint, and a repair did not read its record back.

## Fix

A rewritten record is read back, and stays damaged if that fails. After 10 s of such failures the device is
reported as failed for 30 s, which moves its copies. It then takes new ones until a read finds the fault again.

## Test

`UnreadableLogTest.CopyLeavesDeviceWhoseRewrittenRecordsAreUnreadable`.
