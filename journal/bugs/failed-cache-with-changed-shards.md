# A host with a failed cache could not register

An independent tester (a model) found it in its part `environment`. The script is `failed_cache_with_changed_shards`. Its
`shards` differed from the label, which had been only a warning until the label was unreadable.

**Cause.** Without a label the host used the configured count, which the managers refuse.

**Fix.** The host keeps the label's count in `cache-shard-count` in its state directory.

**Test.** `test_unusable_cache.py::test_host_serves_without_an_unusable_device[changed_shards]`.

**Limit.** The file exists only after one start of this version with a working device, and is lost with a state directory on
that device.
