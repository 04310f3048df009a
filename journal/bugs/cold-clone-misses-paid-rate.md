# A reattached clone paid twice for inherited blocks

An independent tester (a model) found it while attacking the pacing of allocation queries. The script is
`cold_clone_misses_paid_rate`. The clone got 0.5 to 0.7 of its rate on a saturated backend.

**Cause.** Until a region's map is loaded, a read asks the clone's object and then the image. Both were charged to its floor.

**Fix.** The floor grows by the lesser of two rates: reads that found an unwritten block, and misses of the image. So a
cached image earns nothing. A refund would have let a tenant read block tables without any pacing.

That gave only 0.8 in the script, whose cold block tables fill the backend exactly: the overhead began to shrink at any divisor above 1.
It now shrinks from 1.025 to 1.07, where the other volumes still get 0.95.

**Test.** `AllocationQueryTest.ColdCloneWithoutASpareSharePaysOnceForAnInheritedBlock`: 0.70 before, 1.04 after.

**Still open.** The script later gave 446 of 500 IOPS. It no longer exists, so the simulator stands in. On 6,000 IOPS, the clone gets
1.01 beside a neighbour that pays for 4,500, 0.84 beside 5,000 and 0.72 beside 5,400. Nearly each of its reads loads a block table of two I/Os, and
half of them read data, so 500 reads cost about 1,200. With 5,000 that is 6,200, which does not fit. An even division would still give both 0.97; the clone gets less
because its floor loses the overhead first, so that no tenant's layout takes a neighbour's rate. That rule was kept.
`AllocationQueryTest.ColdCloneKeepsItsRateOnANearlySoldBackend` is the expected failure.
