# A volume whose two cache devices hung was never refused

Found by an independent tester (a model). The script is `two_hung_caches_are_not_refused.py`. Dirty reads hung,
and new writes were acknowledged although they could never be destaged.

## Cause

Both hosts still listed the records from memory.

## Fix

The records of [a device that completes no read](bug-unreadable-cache-stays-a-copy.md) count as missing, so the
refusal follows about 20 s after the first read. They still decide where an open fragment ends. A device that
only fails writes still counts. The script's `--errors` variant expects the refusal at once, and so still fails.

## Test

`UnreadableLogTest.TwoHungDevicesRefuseVolume`.
