# An idle image cancelled the volumes' cache reservations

An independent tester (a model) found it in its part `clients`. The script is `deleted_image_keeps_cache_reservation`. A
volume within its reservation had a hit ratio of 0.08.

**Cause.** An image's weight changed only on a read, so the last sum of its clones' rates stayed.

**Fix.** The weight is cleared after 10 s without a read.

**Test.** `CacheReservationTest.IdleImageDoesNotCancelReservationOfVolume`. The script's hit ratio is 1.00.
