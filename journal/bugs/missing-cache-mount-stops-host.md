# A host without its cache mount exited

An independent tester (a model) found it in its part `disk`. The script is `missing_cache_mount_stops_host`. The root file
system could not hold a new cache file.

**Cause.** That of [dead_cache_device](dead-cache-device.md).

**Fix.** A cache file that does not fit also selects the start without a device.

**Test.** `test_unusable_cache.py::test_host_serves_without_an_unusable_device[no_space]`.
