# A frequently written block never reached the backend

An independent tester (a model) found it in its part `hostcore`. The script is `hot_block_never_destaged`. A block that was
written every 20 ms for 30 s was zeroes after a salvage.

**Cause.** A round skipped a block whenever a later record covered it, and that record was skipped in its turn.

**Fix.** `RoundPlanner` remembers the first skipped record of each block. Once that is two lengths of the backlog behind, the
latest contents are written.

**Test.** `DestageProgressTest.FrequentlyWrittenBlockReachesBackendWithinOneSecond`. In the script the salvaged block is now
0.3 s old.

**What failed.** The first design took a periodic internal cut, beyond which no record stood in for an earlier one. It also
wrote blocks that were overwritten only once, which costs most when the backend is slow. With it
`MoveUnderLoadTest.WritesRecoverAfterStalledDestageHasFilledTheBudgets` missed its 0.5 with 0.41, and with 0.46 when the cuts
were rarer. That test is near its limit anyway: the old code gave 0.43 for one of 20 seeds.

**Cost.** One backend write of each hot block about every half second, and a map entry for each deferred range.
