# A cold clone's block status waited behind all of its map loads

An independent tester (a model) found it while attacking the pacing of allocation queries. The script is
`cold_clone_blocks_block_status`. One small request took 26 to 48 s.

**Cause.** Each region that a read had touched queued a load in the FIFO of the volume's paced queries.

**Fix.** A clone has two loads in that FIFO, and the others wait in the clone. One would hide that loads queue, which is
[what lets reads bypass them](cold-clone-serializes-reads.md).

**Test.** `AllocationQueryTest.ColdCloneAndItsNeighbourKeepTheirRates`: 16.7 s before, 0.2 s after. The script gives 0.5 s.
