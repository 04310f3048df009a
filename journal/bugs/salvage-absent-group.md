# A salvage stored zeroes for data whose devices were only absent

**Found by.** It was known from the project's documents and history. Script: `salvage_absent_group`.

**Symptom.** A salvage while the storage nodes ran without their mounts succeeded with half of the blocks
zeroed.

**Cause.** A read of a lost group and of a bad block both failed with `kCorruption`.

**Fix.** A lost group gives `kRefused`, which fails the salvage. A repetition continues once a device is
back, or after `node abandon`. A guest still gets EIO.

**Cost.** During an upgrade, an old host waits for a lost group instead of failing the read.

**Test.** `test_salvage_fails_until_absent_devices_return`. The old binary does not report the absence
there; it keeps splitting the range until the timeout.
