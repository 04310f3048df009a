# Saved blocks of a departed volume kept others out of the cache (a regression)

An independent tester (a model) found it, whose part was the latest fixes. The script is `departed_volume_keeps_cache_reservation`.

**Cause.** [Every saved tenant](restart-drops-cache-reservation.md) got a reservation. The reservations then exceeded the cache, and the blocks that were there first won.

**Fix.** Only an image's weight is saved, and it does not protect against a tenant that is within its own reservation.

**Test.** `SavedReservationTest.UnadoptedBlocksYieldToTheReservationOfAVolume`.
