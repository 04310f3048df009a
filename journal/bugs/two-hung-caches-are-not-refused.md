# A volume whose two cache devices hung was never refused

Found by an independent tester (a model). The script is `two_hung_caches_are_not_refused.py`. Dirty reads hung,
and new writes were acknowledged although they could never be destaged.

## Cause

Both hosts still listed the records from memory.

## Fix

The records of [a device that completes no read](unreadable-cache-stays-a-copy.md) count as missing, so the
volume is refused. They still decide where an open fragment ends. A device that only fails writes still counts.

At first the refusal took 20 s, because the 8 s for missing copies began after the 10 s that make a device unreadable.
If both devices of a fragment are unreadable, it now follows after 0.5 s. It is not immediate, because two hosts
that were paused together report a stall until they have polled their devices.

## Test

`UnreadableLogTest.TwoHungDevicesRefuseVolume`.
