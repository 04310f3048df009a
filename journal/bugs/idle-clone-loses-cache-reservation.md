# An idle clone lost its cache reservation (a regression)

An independent tester (a model) found it. The script is `idle_clone_loses_cache_reservation`. A neighbour evicted a
clone's working set 15 s after its last read.

**Cause.** A clone's blocks belong to its image's share. [An earlier fix](deleted-image-keeps-cache-reservation.md)
cleared that share after 10 s without a read, because the other shards cannot see whether the clone is still attached.

**Fix.** An attached clone that has read in the last 10 minutes renews its rate on each shard every 3 s, with an empty read.

**Test.** `CacheReservationTest.IdleCloneKeepsItsReservation`.
