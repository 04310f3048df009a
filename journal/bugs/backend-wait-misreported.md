# A recovery's wait for the storage nodes was misreported

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`backend_wait_misreported.py`. No release had this bug.

## Cause

The health's text for a restarted copy hid that of the lease holder. A planned stop also waited 5 s for a
fragment that this recovery might open.

## Fix

`problem` has both texts, and the stop does not wait for such a recovery.

## Test

`JointRollbackTest.WaitForStorageIsReportedAndDelaysNoPlannedStop`.
