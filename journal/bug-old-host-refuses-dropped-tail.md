# A host of the previous release refuses a volume whose tail was dropped

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`old_host_refuses_dropped_tail.py`. It is still open. No data is lost, and an upgraded host serves the volume.

## Cause

That release does not know `dropped_record_count`, so it finds records missing until the fragment is destaged.

## Why it stays

Storing empty records in their place would satisfy it, but the lost copy could then return with other contents
under the same sequences. The old host would also serve the blocks without
[rewriting them](bug-lost-pending-tail-needs-operator.md), so its refusal is the safe outcome. No fix was built.

## Test

`PendingTailTest.EarlierReleaseRecoversLogWithDroppedTail` is an expected failure. It models the old host by
clearing the field.
