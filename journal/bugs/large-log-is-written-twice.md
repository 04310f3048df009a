# A log above 8 GiB was written twice

**Found by.** Reading `SegmentTable` while looking for a host's device writes. No benchmark has such a log:
`full-host-large` has 6 GB for each shard, cache included.

**Symptom.** None was observed. Each segment beyond a shard's first 8 GiB was stamped before every use, so its bytes were written
twice. A host at 60,000 paid IOPS logs about 280 MB a second on each shard, and reaches that size once data stays dirty for 30 s.

**Cause.** The limit was meant to bound the memory of the [fingerprints](../decisions/log-format-2.md). But a segment in use keeps them
in any case, so it bounded only those of free segments, and did so by position.

**Fix.** Free segments keep their fingerprints up to the size of the used ones plus 8 GiB. A log that varies by a factor
of two is stamped once, and a drained one returns to 64 MiB of memory.

**Tests.** `SegmentTableTest.LogAboveTheSpareSizeIsStampedOnlyOnce` fails with the fixed limit, and
`DrainedLogReleasesItsFingerprints` without any.
