# Block status took a neighbour's paid rate

An independent tester (a model) found it. The script is `block_status_starves_neighbour`. One `nbdinfo --map` of a 200 GiB volume
with partly written chunks left a reader on another host 0.4 of its rate.

**Cause.** An allocation query read up to 256 block tables at once on each shard, and nothing paced or charged it.

**Fix.** The response has the cost of the tables that were not cached, and the shard's price. The host charges them to a second
pacer of the volume, with an eighth of its floor. A volume has one step of a query in flight: 16 chunks, and twice as many after a step that
read no table. With the volume's own pacer, the maps that `HoleCache` loads on speculation would have used the guest's rate.

**Test.** `AllocationQueryTest.QueryOfAWholeVolumeIsExactAndLeavesANeighbourItsRate`, at 0.69 without the pacing. The script failed
once beside a build, with 0.83 even before the map began, and passed later on quieter cores with a newer build.

**Cost.** Maps and image copies of cold, fragmented volumes are slower on a saturated backend, and a query takes a few more
round trips. An older storage node reports no cost, so its queries stay unpaced. `limit_iops` still does not count block status.
