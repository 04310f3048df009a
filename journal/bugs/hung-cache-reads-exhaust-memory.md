# A hung cache device made its host leak 12 GB an hour

An independent tester (a model) found it in its part `writelog`. The script is `hung_cache_reads_exhaust_memory`.
The guest was served from the backend, while the host grew by 3.5 MiB a second.

**Cause.** A read that timed out returned its share of the limit, but the kernel kept its buffer.

**Fix.** A read counts until the device completes it, whether it timed out or was cancelled.

The tester's leads named a related queue: while a write of the read cache hangs, the log cannot grow, and appends waited for
that without a limit. After 3 s the host now reports its log as full, and refuses such appends.

**Test.** `HungDeviceTest.TimedOutAndCancelledReadsStayWithinTheLimit` and
`CopyServiceTest.LogThatCannotGrowIsFullAndQueuesNoFurtherRecord`.

One read a second then waits for 100 ms, which [the health now shows](hung-read-cache-leaves-health-ok.md).
