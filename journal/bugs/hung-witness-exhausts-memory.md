# A witness with a hung cache device queued commit marks without a bound

An independent tester (a model) found it in its part `writelog`. The script is `hung_witness_device_exhausts_memory`.
The host grew by 2 GB an hour, and answered each mark with success.

**Cause.** Each message added an entry to the log's queue, and the handler tested only for a failed device.

**Fix.** At most 4,096 marks are queued; a checkpoint stores any later one. A witness whose device has stalled returns an error,
so that it is [replaced](drained-witness-blocks-recovery.md).

**Test.** `HungDeviceTest.CommitMarksStayWithinTheLimitAndTheLastOneBecomesDurable`.
