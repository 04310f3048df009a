# `image create` of 32 MiB took over a minute on disks with slow syncs

An image of a busy volume once took 80 s, and no log was kept. A developer (a model) reproduced such a duration with `slow_syncs_stall_image_copy`, which
delays each sync of the storage nodes at random. That the first case had the same cause is inferred.

| 32 MiB, 20,000 paid IOPS | Before | After |
|---|---|---|
| Idle, syncs of up to 200 ms | 21 s | 5 s |
| Busy, up to 200 ms | 37 s | 12 s |
| Busy, up to 400 ms | 68 s | 18 s |

**Cause.** The copy halved each batch that took over 50 ms, which includes the wait for the previous write. If the latency alone exceeds that,
the batches stay at 256 KiB, one at a time, whatever the paid rate.

**Fix.** A batch keeps growing until it holds 50 ms of the paid rate, and is not halved below that.

**Test.** `ImageCopyTest.SlowSyncsDoNotShrinkTheBatches`: 25.7 s before, 4.6 s after.

**Cost.** On an oversubscribed backend, the batch that destage may wait for lasts longer by the factor of oversubscription.
The copy still has one write in flight, so on such disks it stays below the paid rate.
