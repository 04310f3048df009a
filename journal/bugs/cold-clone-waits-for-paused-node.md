# A cold clone's read waited 485 ms for a paused storage node

**Found by.** An independent tester (a model), as a lead without a script.

**Cause.** Such a read first asks for the allocation maps of the clone and of its image. Those queries had only a timeout of
200 ms, and each shard of the node cost another one.

**Fix.** A query leaves a shard that answers no ping for 120 ms, as a read does, and the host then avoids all shards of that node for 2 s.

**Test.** `PausedNodeTest.AllocationQueriesLeaveAllShardsOfAPausedNodeAfter120Ms` failed before the fix.
