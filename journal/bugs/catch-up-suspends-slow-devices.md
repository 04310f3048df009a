# Catch-up suspends healthy nodes if all devices are very slow (open)

**Found by.** A simulation that followed a model's lead about repeated suspensions during catch-up.

**Symptom.** On equal devices of 2 to 4 MB/s with full chunks, adding or emptying a node caused up to 7 suspensions as slow in 20 s, of targets
and sources. None of 18 runs at 8 to 32 MB/s had one, nor any of 32 saturated runs with sparse chunks. If half of the nodes were idle
and still reported an earlier, far higher speed, it also happened at 8 MB/s.

**Cause.** A shard's operation time counts 64 KiB as one operation, and these devices count four. A copying shard thus seems over four times
as slow as those with small writes, while its queue of copies delays the hosts' writes by more than a second.

**Attempt.** A fourfold limit for shards that are catching up lowered the suspensions in 18 runs from 18 to 10; sources were still suspended. It was dropped,
because it also hides a device that is really slow. Counting smaller operations, or limiting the copies in flight by the measured capacity, was not tried.

**Test.** `KnownLimitsTest.CatchUpBetweenEquallySlowDevicesSuspendsNoNode` is an expected failure.
