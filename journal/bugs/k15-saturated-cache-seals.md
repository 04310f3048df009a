# Saturated cache devices sealed fragments

The documents already had this limit. The script is `k15_saturated_cache_seals.py`. Devices of 20 MiB/s caused
about 70 seals in 30 s without a fault.

## Cause

A full batch took longer than the stall timeout, and the longer of two queues counted as a slow copy.

## Fix

A backlogged copy's stall timeout is at least four times its write latency, up to 2 s. That alone left the
seals for lag. A trailing copy is therefore kept if the other one is backlogged too and of similar speed.
Some seeds still sealed once, when the other queue was short for a while, so its latency under backlog is remembered for 10 s.

## Cost

A saturated slow device that then hangs is replaced up to 2 s later.

## Test

`TenantRateTest.SaturatedCacheDevicesSealNoFragment` went from 79 seals to none.

## Cached reads

A volume without an active neighbour has no window. With 128 reads of 1 MiB, it queued 320 ms on a device of 400 MiB/s, and a
neighbour's first write sealed its fragment. A shard now gives the device at most 4 MiB of cached reads. The others wait
on the host, and never start if they time out. `TenantRateTest.FirstWriteBesideALoneReaderOfTheCacheSealsNoFragment` went from one
seal and 157 ms to none and 10 ms. The cost is a coroutine frame for each device read, and at most 4 MiB for each device latency.

## What remains

The script then still failed, with 12 and 2 seals in two runs on a busy machine. Those of the second run were at the
first record, when the device had reported neither a latency nor a backlog, and so resembled a hung one.
`LogLivenessTest.FirstBurstOnSlowCacheDeviceSealsNoFragment` is an expected failure.

A later run had one seal, and two runs after [the fix of the log's streams](bulk-stream-starves-small-writes.md) had none.
It stays open, because two promises meet here. Until its first completion, a device
with a queue of 800 ms gives its host exactly the events of one that has hung, and a hung or slow mirror must
be replaced within 200 ms. Two rules were considered and not built. Counting the age of the pending write as
its latency would stall the guests of a hung device for 2 s. Counting completed reads as progress would do so
for 10 s if only writes hang. A needless seal costs one etcd commit and loses nothing.
