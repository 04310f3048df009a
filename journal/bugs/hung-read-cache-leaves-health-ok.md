# Health stayed `ok` while reads of the read cache hung

The documents had this limit. It has no script.

**Cause.** Such a read times out after 100 ms and counts as a miss. Only the log's operations were reported.

**Fix.** A read that has been in the device for 10 s makes the health `degraded`, and the problem names the host and shard. It is not a
`device_error`, because the log's copies on that device still work.

**Test.** `SlowCacheDeviceTest.HungReadOfTheReadCacheDegradesTheHealth`.

**Writes.** An independent tester (a model) of the core found that the fix omitted them, with `hung_read_cache_write_leaves_health_ok.py`. They count now.
`HungWriteOfTheReadCacheIsReportedUntilItEnds` failed before, and the script passes.
