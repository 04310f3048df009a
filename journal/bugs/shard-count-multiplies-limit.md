# A configured shard count raised the admission limit, but not the shard count

An independent tester (a model; part: operations) found it. Script: `shard_count_steps_raise_only_the_limit`.

A host with one shard accepted the paid rates of four.

**Cause.** The default of `max_paid_iops` used the configured count, which the cache device's label then overrode.
`recent_data_size` had the same mistake.

**Fix.** Both defaults use the count that runs. The guide says that a new count needs an empty cache device.

**Test.** `test_default_capacity_follows_the_shards_that_run`.

**Cost.** None.
