# Misaligned requests cost two to four paid I/Os

An independent tester (a model) found it. The script is `misaligned_requests_cost_more`. In a partition at sector 63, volumes of
500 IOPS got about 370 reads or 210 writes on a saturated backend.

**Cause.** The pacer charges what the backend does: five blocks for 16 KiB, and the reads of a write's two edge blocks.

**Fix.** The host measures those extra I/Os for each paid one over 100 ms, and the volume's floor grows by that ratio, at most 3.
The addition falls to nothing as the floor divisor rises to 1.05, so the neighbours keep 97%. Leaving the extra I/Os
uncharged was rejected without a run: edge reads would be unpaced until the dirty budget is full.

**Tests.** `TenantRateTest.ReaderKeepsItsRateInAPartitionAtSector63` went from 0.69 to 1.16. `WriterKeepsItsRateInAPartitionAtSector63`
and `PartialBlocksTakeNoPaidRateOfANeighbour` are new.

**Wrong guess.** The first ratio used the meter of `delivered_iops`, which remembered an earlier burst for seconds: 0.85.

**Limit.** The extra I/Os must fit the backend too. If they do not, the misaligned volume misses its rate.
