# Volumes that left a host with a 2 TiB cache together arrived cold

An independent tester (a model) found it. The script is `large_cache_migrates_cold`. Each of 30 `migrate --to` commands took 21 s,
and up to 24 volumes with 4 MiB cached then missed it.

**Cause.** Listing a hot set visited all 1.5 million sets three times, however few blocks the volume had.

**Fix.** Each volume has a bitmap of the sets that it has used, and the listing visits only those.

**Test.** `HotSetListingTest`, whose second case is an expected failure.

**Cost.** 190 KiB for each volume at that size. Bits are not cleared, so a volume that has once read about 100 GB since its attach
needs the whole sweep again.
