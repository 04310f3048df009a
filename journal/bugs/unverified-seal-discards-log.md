# A seal that did not wait for the backend lost acknowledged writes

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`unverified_seal_discards_log.py`. After a detected joint rollback both current devices returned, and the
volume served old data. No release had this bug.

## Cause

While the storage nodes were silent, recovery sealed at the old images' end and checked it afterwards. A seal is
final, so the current devices' later records were discarded. The author had expected a lasting refusal in that
case, but their trim point made the log look empty, which skipped the check.

## Fix and cost

The seal waits for the check. After a crash of both hosts, a detach therefore waits for the storage nodes too.
If the holder is lost in that time, or restarts after the other host's loss,
[the volume is refused](loss-during-backend-wait-refuses.md).

## Test

`JointRollbackTest.CurrentDevicesServeAfterRollbackWhileStorageWasSilent`.
