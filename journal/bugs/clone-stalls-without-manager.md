# A clone read at 3 to 6 IOPS while the managers were down

An independent tester (a model) found it in its part `clients`. The script is `clone_stalls_without_manager`. It stalled for
1 s twenty times in 20 s.

**Cause.** Another shard opened the image only at its first read, which needs a manager, and made every call wait for that.

**Fix.** A clone's shard asks the others to open the image when the clone starts. A call waits only during the first second
of an opening.

**Test.** `ImageCacheTest.CloneReadsThroughEveryShardWhileManagersAreDown`. The script has 37,724 reads and no stall.

**Limit.** `attach` does not wait for the openings, which take one call to a manager.
