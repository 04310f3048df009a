# A salvage truncated a volume that had grown after the backup

**Found by** an independent tester (a model; part: upgrade), with `salvage_truncates_grown_volume`. The copy had the
backup's 16 MiB of 48, and reported no unreadable block.

**Cause.** The size came from the unverified record. A root has no size. The conversion had the same mistake: it limited
the legacy layer of an unverified volume to the recorded size, and a lift kept that limit.

**Fix.** For an unverified source, the salvage reads the map and ends the copy at the last written block, if that is
beyond the recorded size. The legacy layer of such a volume reaches to its last chunk with data.

Growing the source's record was rejected, because a lift keeps the larger size. Unwritten blocks at the real end remained
unknown, and a file system that had grown would not mount. So each commit of the guest's writes now stores the size in the root.

**Open, with a fix left to try.** A growth after the last commit reaches no root, so the copy lacks it. `volume update --size` could commit
the size before it returns, which would make it wait for the root's drives. I first called this impossible, and a second reader (a model) refuted that.
`RefusalLimitsTest.SalvagedCopyHasTheGrowthAfterTheLastCommit` is the expected failure.

**Test.** `JournalLossTest.SalvageIncludesTheBlocksBeyondTheSizeInTheBackup`. The legacy layer's part has no test, since
no archived volume grew after its backup.
