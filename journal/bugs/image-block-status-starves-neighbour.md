# Block status of a clone took a neighbour's paid rate

An independent tester (a model) found it while attacking the pacing of allocation queries. The script is
`image_block_status_starves_neighbour`. A reader on another host got 0.66 to 0.83.

**Cause.** Queries are paced only once an object has a rate, and the host's image cache set none.

**Fix.** Each query gives the image its clone's rate.

**Test.** `TenantRateTest.BlockStatusOfACloneLeavesANeighbourItsRate`: 0.42 before, 1.19 after. Its first version wrote the first block
of each chunk and passed without the fix, probably because the image's layout puts those stripes in few chunks.

**Cost.** The clones of one image on a shard shared that pacer, so [their queries delayed each other](clone-block-status-is-slow.md).
