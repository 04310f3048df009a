# Volumes that left a host with a 2 TiB cache together arrived cold

An independent tester (a model) found it. The script is `large_cache_migrates_cold`. Each of 30 `migrate --to` commands took 21 s,
and up to 24 volumes with 4 MiB cached then missed it.

**Cause.** Listing a hot set visited all 1.5 million sets three times, however few blocks the volume had.

**Fix.** For each of the three queues, a volume has a bitmap of the sets that hold its blocks, and the listing visits only those.
The first fix had one bitmap and never cleared it, so a volume that had read about 100 GB needed the whole sweep again. Clearing alone
would not have helped while such a scan is resident.

**Test.** `HotSetListingTest` and `CacheIndexTest.UsedSetsFollowInsertionsPromotionsAndRemovals`.

**Cost.** Up to 570 KiB for each volume at that size. A miss with an eviction took 3.5 µs instead of 3.45 in `cache_cpu_benchmark`.
