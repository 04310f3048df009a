# A cache device that stalled during a start was never used again

An independent tester (a model) found it in its part `review of the fixes`. The script is `stalled_start_abandons_cache`.
After a stall of 35 s the volume stayed refused with every device intact.

**Cause.** A regression of the fix for [hung_cache_blocks_restart](hung-cache-blocks-restart.md): the host gave the
device up after 30 s and never looked again.

**Fix.** The host keeps trying to open the device, or watches the operation that timed out in the replay. On success it makes
a planned stop and executes itself again, which needs no service manager.

**Test.** `test_unusable_cache.py::test_host_serves_without_an_unusable_device[lock_of_dead_process]` and
`CacheDeviceTest.HungDeviceOpensWithoutLogAndSlowDeviceWithIt`. Their checks of the recovery were written with the fix; the
script failed without it.

**Limit.** A process restarts itself only once, because a device that stalls at every start would stop the guests for 30 s
each time.
