# A host without a cache device overfilled the cluster

**Found by.** An independent tester (a model) of the core. Script: `failed_cache_overfills_cluster`.

**Symptom.** The host admitted 11 MiB more than the drives held, and its guest's discards waited behind that data.

**Cause.** Budgets shrank by the ratio of the host's share to a fraction of its own device. Without a device, two other hosts grant budgets far above that.

**Fix.** The ratio uses the sum of the shard's budgets if that is larger.

**Test.** `FullBackendTest.HostWithASmallDeviceAdmitsOnlyWhatFits`. Its first form passed without the fix, because destage kept up with the writer.
