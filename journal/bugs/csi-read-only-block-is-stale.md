# A read-only block publication returned overwritten data

An independent tester (a model; part: drivers) found it. Script: `csi_read_only_block_reads_stale_data`.

A pod with `readOnly` kept reading a block that another pod of its node had overwritten and synced.

**Cause.** Read-only access is enforced by a second loop device, which has its own page cache.

**Fix.** A block volume is published either read-only or writable on a node; the other kind gets `FAILED_PRECONDITION`.
The script's setup therefore fails, and the test replaces it.

**What failed.** Every stacked block device has a page cache. A read-only bind mount of the same node has none, but does
not prevent writes.

**Test.** `test_block_volume_is_not_published_both_read_only_and_writable`.
`test_block_volume_grows_and_is_never_formatted` used both at once, and now uses them in turn.

**Cost.** Pods that mixed both must use one value.

**A second attempt** to allow both, as 4020294 did, was rejected on paper. Only one device has one page cache. Sharing it leaves
`readOnly` to the container's device cgroup, since a runtime creates the node anew and so drops every mount option. Invalidating the
second cache after each write misses mapped pages and reads in flight.
