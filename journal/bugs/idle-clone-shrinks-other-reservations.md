# An idle clone's rate counted twice in the cache reservations (a regression)

An independent tester (a model) found it, whose part was the latest fixes. The script is `idle_clone_shrinks_other_reservations`.

**Cause.** A clone gives its rate to its own blocks and to its image's, and
[a fix](idle-clone-loses-cache-reservation.md) extended the second from 10 s to 10 minutes.

**Fix.** Images' weights no longer count in the volumes' reservations. All reservations together can then exceed 80% of the cache.

**Test.** `CacheReservationTest.IdleCloneCountsOnceInOtherReservations`.
