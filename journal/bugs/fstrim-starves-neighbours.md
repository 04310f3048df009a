# One tenant's fstrim took the paid rates of others

**Found by.** An independent tester (a model) whose part was "stress". Script:
`fstrim_starves_neighbours`.

**Symptom.** While one volume discarded 3 MiB of every 4 MiB, a writer on another host got 90 to 510 of
500 IOPS.

**Cause.** Every discarded piece cost 1/16 of a paid I/O on the host and nothing on the shard, although a
part of a chunk takes an entry for each block and a block table.

**Fix.** A part of a chunk costs one paid I/O for each 512 KiB, on both. The writer's worst window in the
script was then 1,768.

**Cost.** On a saturated backend, such discards are destaged at the volume's own rate.

**Test.** `TenantRateTest.WriterKeepsItsRateWhileANeighbourDiscardsPartsOfChunks`.
