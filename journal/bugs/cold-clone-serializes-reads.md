# A cold clone read at depth 1 on an idle backend

An independent tester (a model) found it while attacking the fix of [cold_clone_starves_neighbour](cold-clone-starves-neighbour.md).
The script is `cold_clone_serializes_reads`. On slow disks, a reattached clone got 300 of 1,000 IOPS.

**Cause.** That fix allows one query in flight, but let reads bypass the queued loads only at a positive price.

**Fix.** They also bypass them once a query that was queued has read a block table.

**Test.** `AllocationQueryTest.ColdCloneReadsConcurrentlyFromIdleDevicesWithAHighLatency`.
