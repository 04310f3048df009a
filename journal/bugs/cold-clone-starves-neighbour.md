# A cold clone's reads took a neighbour's paid rate

An independent tester (a model) found it. The script is `cold_clone_starves_neighbour`. A reader on another host fell to 0.6.

**Cause.** The first read in each 64 MiB loads the clone's map with an unpaced query, as in
[block_status_starves_neighbour](block-status-starves-neighbour.md).

**Fix.** The same. While those loads are throttled, a read does not wait for them: it asks the clone's object, and then the image.
That alone gave 0.82 to 0.93. The rest was [a stale device depth](k14-stale-device-depth.md).

**Test.** `AllocationQueryTest.ColdCloneAndItsNeighbourKeepTheirRates`: 0.27 before, 1.07 after.

**Side effects.** [A double charge](cold-clone-misses-paid-rate.md) and [slow block status](cold-clone-blocks-block-status.md), both fixed.
