# Saved blocks had no reservation after a planned restart

An independent tester (a model) found it. The script is `restart_drops_cache_reservation`. A neighbour evicted a volume's
saved blocks before its first read.

**Cause.** A restored volume had no time of its last read, so it counted as idle.

**Fix.** Adopting the saved blocks counts as a read. An image's blocks are adopted only at a clone's first read, so the saved index
also has its weight, which [applies until then](departed-volume-keeps-cache-reservation.md).

**Test.** `SavedReservationTest`.
