# An image of a detached volume kept the storage full

**Found by.** An independent tester (a model) whose part was "operator". Script:
`detached_image_fills_storage`.

**Symptom.** A copy that did not fit waited until the command's timeout, and other tenants' writes
stalled.

**Cause.** Only the copy on a host had the timeout of 15 s without progress.

**Fix.** The check is in `ImageCopier`, and a manager's copy uses it too. The failure deletes the partial
image.

**Test.** `FullStorageImageTest.CopyOfDetachedVolumeThatDoesNotFitFails`.
