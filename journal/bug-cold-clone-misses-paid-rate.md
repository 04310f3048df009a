# A reattached clone paid twice for inherited blocks

An independent tester (a model) found it while attacking the pacing of allocation queries. The script is
`cold_clone_misses_paid_rate`. The clone got 0.5 to 0.7 of its rate on a saturated backend.

**Cause.** Until a region's map is loaded, a read asks the clone's object and then the image. Both were charged to its floor.

**Fix.** The floor grows by the lesser of two rates: reads that found an unwritten block, and misses of the image. So a
cached image earns nothing. A refund would have let a tenant read block tables without any pacing.

That gave only 0.8 in the script, whose cold block tables fill the backend exactly: the overhead began to shrink at any divisor above 1.
It now shrinks from 1.025 to 1.07, where the other volumes still get 0.95.

**Test.** `AllocationQueryTest.ColdCloneWithoutASpareSharePaysOnceForAnInheritedBlock`: 0.70 before, 1.04 after.
