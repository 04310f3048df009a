# Block status of a fragmented volume delayed its shard by 100 ms

An independent tester (a model) found it. The script is `fragmented_block_status_stalls_shard`.

**Cause.** One query returned 262,144 ranges, which the shard inserted into a tree without yielding. The reply was cut to 65,536 extents only afterwards.

**Fix.** The NBD server queries slices of 64 MiB, which grow only while they have few extents, and stops at a full reply. The ranges are merged as sorted vectors.
The script's neighbour now waits at most 11 ms, no more than without the map on that busy machine.

**Test.** `NbdServerTest.BlockStatusOfFragmentedDataIsComputedInSlices`.

**Cost.** Three more queries for a connection's first map. The first fragmented slice after a long sparse range is still large.
