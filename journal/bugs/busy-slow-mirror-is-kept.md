# A slow cache device is kept while its guest writes a moderate load (partly fixed)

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

**Fix.** It uses evidence that a queue does not produce. The log counts the batches that end 25 ms or more after a later batch of
at least their size, and renewals carry that count. A copy is slow if it has had three of them within a few seconds, has trailed the other
for a second longer than not, and the other has neither such writes nor a similar backlog.

In 30 seeds the replacement takes 1.1 s at the median and at most 2.3 s. Without the rule the median is 20 s, and 10 seeds
exceed 40 s. A first version of the test allowed 20 s, and passed without the fix.

**Cost.** A saturated device that reorders writes by that much is replaced, if the other copy is much faster. No real drive was
measured, and the tester's script was no longer available.

**Open.** A device that becomes slow by a constant 25 to 75 ms during a backlog reorders nothing, and is kept.
Two more rules were rejected without a run. One shard could drain its writes and time a small one, but the other shards and all reads share the device, so a
healthy device with their queue would be replaced for all of its volumes. The gaps between completions show a bandwidth only on a device that serves one write at a time.

**Test.** `VaryingLatencyTest`. `SlowCacheDeviceTest.BusyMirrorWithConstantHighLatencyIsReplaced` is an expected failure. It limits
the guest's latency, since the earlier one limited a Boolean and could not get worse.
