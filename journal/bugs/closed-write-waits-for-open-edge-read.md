# A closed connection's write behind another's edge read stopped the volume

An independent tester (a model) found this variant of [an earlier bug](closed-write-of-bad-block-stops-volume.md) with the script
`closed_write_waits_for_open_edge_read`. A close ended a write's own edge read, but not its wait for an overlapping
write of an open connection, so new connections hung. It now ends both.
`WriteSchedulerTest.CancellationEndsAWriteBehindTheEdgeReadOfAnotherSubmitter` failed before the fix.
