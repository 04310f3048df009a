# A salvage truncated a volume that had grown after the backup

**Found by** an independent tester (a model; part: upgrade), with `salvage_truncates_grown_volume`. The copy had the
backup's 16 MiB of 48, and reported no unreadable block.

**Cause.** The size came from the unverified record. A root has no size. The conversion had the same mistake: it limited
the legacy layer of an unverified volume to the recorded size, and a lift kept that limit.

**Fix.** For an unverified source, the salvage reads the map and ends the copy at the last written block, if that is
beyond the recorded size. The legacy layer of such a volume reaches to its last chunk with data.

Growing the source's record was rejected, because a lift keeps the larger size. Unwritten blocks at the real end remained
unknown, and a file system that had grown would not mount. So each commit of the guest's writes now stores the size in the root.

A growth after the last commit reached no root, so the copy lacked it. I first called a fix impossible, and a second reader (a model) refuted that.
`volume update --size` now has the lease holder commit the size before it returns. It does so only once a write quorum has the record, since a root that
is larger than its record refuses the volume. `RefusalLimitsTest.SalvagedCopyHasTheGrowth*` show it.

**Cost.** A growth waits for a host and the root's drives, and a detached volume gets a root lease for it.

A growth that only the volume's host had confirmed, while the metadata replicas were down, still missed the root. [No host confirms a command](joint-metadata-rollback.md) any more,
so it waits for them. `SalvagedCopyHasTheGrowthDuringAnOutageOfTheStorageNodes` replaces the expected failure.

**What remains.** A lease holder of release 4020294 ignores the size.

**Test.** `JournalLossTest.SalvageIncludesTheBlocksBeyondTheSizeInTheBackup`. The legacy layer's part has no test, since
no archived volume grew after its backup.
