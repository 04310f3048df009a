# An image copy cut its volume's writes to a tenth of the paid rate

An independent tester (a model) found it while attacking the pacing of allocation queries. The script is
`image_copy_stops_destage`. On a saturated backend, a writer got 45 of 500 IOPS, or 375 with contiguous data.

**Cause.** Destage waits until the copy has read the blocks that it overwrites. The copy served no such request while it listed a
region, which takes seconds. Otherwise, a round's paced reads and paced writes alternated, and shared one paid rate with the rest of the copy.

**Fix.** Requests are served during the listing. The copy reads dirty blocks in log order, ahead of destage. Its floor is 1.5 times
the paid rate while the floors fit, so that the other blocks progress too.

**Test.** `AllocationQueryTest.ImageCopyPreservesBlocksWhileItsListingIsPaced`, and
`TenantRateTest.WriterOfUncopiedBlocksKeepsItsRateDuringAnImageCopy`: 0.4 before, 1.0 after.

**Not built.** Longer rounds. Reads and writes at twice the rate leave no time for latency, at any length.

**Cost.** A copy can take half a paid rate more from the spare capacity. A discard still waits until its data is copied.
