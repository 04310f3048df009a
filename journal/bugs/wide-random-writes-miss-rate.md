# Random writes over a large volume miss their rate (open)

**Found by.** An independent tester (a model) whose part was "stress". Script: `wide_random_writes_miss_rate`.

**Symptom.** Writes of 4 KiB over 200 GiB got 1,520 to 2,150 of 2,800 IOPS, at 55% of the documented capacity.

**Cause.** The sizing rule counted only the data. On each replica, a write to a chunk outside the table cache
also reads a block table of 20 KiB and later writes one page of it, or writes a new table.

**Assessment.** No fix was built, because no scheduling can help. In the test, 500 writes a second reach each
device of 1,000 IOPS. A checkpoint is due at 4,369 dirty tables of the volume's 51,200, so few writes share a table
write. Data and table writes alone are then about 980 operations a second, before reads, journal entries and syncs.

The read cannot be skipped, since I14 needs the stored version and the digest needs the old entry. A larger
cache only moves the threshold: the tables of 30 TB take 150 GB. A fix needs another device format, with
log-structured block metadata. The sizing rule now includes the tables.

A compact form for sparse tables would pass the test, whose volume is empty, and would not help a written volume.

**Reported capacity.** `backend_capacity_iops` counted the tables' operations, so it was three times what such writes
could get. It now excludes the share that tables and overwrite buffers took under recent load. [Syncs followed later](untrue-backend-reports.md).

**Tests.** `TenantRateTest.RandomWriterKeepsItsRateOverALargeVolume` is an expected failure. `ReportedCapacityTest` checks the report.
