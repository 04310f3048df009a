# A kill during a swap in the available ring halted the migrated queue

An independent tester (a model) found it, whose part was the latest fixes. The script is `kill_during_ring_swap_loses_request`. 3 of 4,134 instants were affected.

**Cause.** The first fix for [the lost inflight region](paused-guest-migrates-without-inflight.md) swapped two entries at each out-of-order completion, which is not
atomic. It also departed from the virtio specification for every guest at all times.

**Fix.** A running host never writes the available ring. The holder does so once, from the inflight region, which is consistent at every instant.

**Test.** Those of that bug. `DirtyLogHasExactlyThePagesThatTheServerChanged` fails if a running host writes the ring.
