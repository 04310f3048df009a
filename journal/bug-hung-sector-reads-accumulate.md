# Reads of one hung log sector accumulated

An independent tester (a model) found it. The script is `hung_sector_reads_accumulate.py`. It showed one more pending read about every 10 s, and no wrong data or error.

**Cause.** [The earlier fix](bug-hung-sector-fails-idle-cache.md) covered only batched reads. A single record was skipped only if it had exactly the pages of a hung read, and a reused sector lies in records with other bounds.

**Fix.** A record's read fails at once if it includes all pages that the overlapping hung reads have in common. Each further hung read narrows those pages, so their number is
bounded by the length of the first, and grows about logarithmically.

**Rejected.** Failing every record that overlaps a hung read. It could be readable, and the last copy.

**Test.** `HungReadTest.ReuseOfHungSectorLeavesFewReadsPending` allows 10 pending reads in 30 reuses; there were 25. It is expected to miss the target of 4.
The script still fails its own limit of 4 in 100 s: two runs had 6, against 9 before.
