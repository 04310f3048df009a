# Large reads took a neighbour's paid rate

An independent tester (a model) found it in its part `history`. The script is `large_reader_starves_neighbour`. A volume of
7,200 IOPS got 2,867 in the second after a neighbour began to read 2 MiB at depth 16.

**Cause.** The unpaced first burst of [read_retry_livelock](read-retry-livelock.md), in operations so large that the
price reacted slowly.

**Fix.** The same. The script now misses no window.

**Test.** `TenantRateTest.ReaderKeepsItsRateWhenANeighbourStartsLargeReads`, which was written after the fix. With the read window and the division of reads
disabled it gets 0.74, and `ColdScansLeaveNeighbourItsPaidRateAndReadEachBlockOnce` 0.02.
