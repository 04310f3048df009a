# A slow cache device is kept while its guest writes a moderate load (open)

An independent tester (a model) found it. The script is `busy_slow_mirror_is_kept.py`. A mirror or local device takes 0 to 100 ms for each write.
For all of 45 s the guest's median is about 95 ms, and health is `ok`.

**Cause.** The slowness creates a backlog, which raises the latency limit from 25 to 75 ms. One fast record or renewal also restarts the observation.

**Attempts.** Each let the observation continue while slow samples outnumbered fast ones. They differ in the limit for a backlogged device.

| Limit | Median and longest time to the replacement, in 40 to 60 seeds | Why it lost |
|---|---|---|
| The time of the bytes in flight at 56 MB/s | 1.2 and 7 s | It sealed without a fault: in 4 of 11 runs of `equal_saturated_caches_seal.py`, and in 11 of 16 seeds of `OverloadedCacheDeviceSealsNothing`. It was committed as d992570 and reverted |
| The same, only for a device that has shown twice that bandwidth | 1.8 and 6 s | That test still failed in 6 of 32 seeds |
| Their time at 28 MB/s | 2 and 11 s | The script failed in 2 of 3 runs on busy CPUs, whose scheduling delays add to the limit |
| 75 ms | 7 and 47 s | Too slow to justify the risk of needless seals |

With 2 MiB in flight, this device has the mean latency of a healthy one of 40 MB/s that only has a queue, which must be kept.

**Test.** `LogLivenessTest.BusyMirrorWithVaryingHighLatencyIsReplaced` is an expected failure.
