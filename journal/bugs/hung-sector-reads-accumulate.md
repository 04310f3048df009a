# Reads of one hung log sector accumulated

An independent tester (a model) found it. The script is `hung_sector_reads_accumulate.py`. It showed one more pending read about every 10 s, and no wrong data or error.

**Cause.** [The earlier fix](hung-sector-fails-idle-cache.md) covered only batched reads. A single record was skipped only if it had exactly the pages of a hung read, and a reused sector lies in records with other bounds.

**Fix.** A record's read fails at once if it includes all pages that the overlapping hung reads have in common. Each further hung read narrows those pages, so their number is
bounded by the length of the first, and grows about logarithmically.

**Rejected.** Failing every record that overlaps a hung read. It could be readable, and the last copy.

That left up to 10 pending reads in 30 reuses, down from 25, against a target of 4.

**Second fix.** A segment with a hung read is not reused until the read ends. It is still freed and can be lent to the read cache; pinning it
would have kept the log from shrinking, and the relocator would have waited for it without end. A log that would otherwise fail its appends
does reuse it, because compaction may have spent the reserve on that very segment (I12). The first fix bounds the reads in that case.

**Test.** `HungReadTest.SegmentIsReusedOnlyAfterItsHungReadEnds` allows one failed read in 1,000 records. `ReuseOfHungSectorLeavesFewReadsPending`
and `SuccessiveRecordsOnOneSectorAreOneLocation` now fill the log to get their reuses. The former has exactly its limit of 4 with that workload; in a full log the bound is still only logarithmic. The script was not run again.
