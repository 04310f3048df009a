# A host of the previous release refused a volume whose tail was dropped

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`old_host_refuses_dropped_tail.py`. The attach failed and the guest got I/O errors. No data was lost.

## Cause

That release does not know `dropped_record_count`, so it found records missing. It also kept the lease, so nothing
destaged the fragment. Had the lost copy returned, it would have served the dropped records.

## Fix

Hosts declare that they know the field. While a fragment has dropped records, the managers give the lease to no other
host, and a migration's source gives it no index. An upgraded host therefore keeps the lease and destages the
fragment, and the old host then serves the volume.

Storing empty records would have satisfied the old host, but the lost copy could return with other contents under the
same sequences, and the blocks would not be [rewritten](lost-pending-tail-needs-operator.md).

## Test and cost

`PendingTailTest.EarlierReleaseRecoversLogOnlyAfterDestageOfDroppedTail`. The attach or migration waits for that destage.
If no upgraded host holds the lease or a copy, it waits until the volume is attached to one.
