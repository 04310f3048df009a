# A stalled disk under a cache file blocked the shard

An independent tester (a model) found it in its part `disk`. The script is `stalled_cache_file_blocks_shard`. No request
completed for the 30 s of the fault.

**Cause.** io_uring first tries an operation on the submitting thread, where ext4 waits for its journal to update the
modification time.

**Fix.** Operations on a regular file outside tmpfs have `IOSQE_ASYNC`, on hosts and storage nodes.

**Test.** `FileDeviceTest.LoopThreadStartsNoDiskOperation`. The script's longest stall is 0.3 s.

**Cost.** Each operation on such a file passes through a kernel worker; this was not measured. Block devices are not
affected.
