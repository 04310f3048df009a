# A clone's block status waited for tables that it did not need

**Found by.** Independent testers (models), who left no script. One request of 68 KiB took 35 s, and a sibling's went from 5 to 390 ms.

**Cause.** The clones of an image on one shard shared one queue and one pacer for their queries. Also, a query covered everything between the stripes
that it needed, which is up to 256 MiB for two. At 500 paid IOPS that is 2 s of block tables with the default chunks. The 35 s were not reproduced;
a queue of such requests would explain them.

**Fix.** Each clone has its own pacing. Up to eight stripes are queried separately.

**Tests.** In `TenantRateTest`, `BlockStatusOfACloneDoesNotWaitForThatOfASibling` went from 2,365 to 56 ms, and
`ShortBlockStatusOfAStripedImageReadsOnlyTheTablesOfItsStripes` from 1,724 to 75 ms.

**Cost.** Up to eight round trips instead of one. The query floors of siblings add up, as those of plain volumes do. A sequential query is still widened to 64 MiB.
