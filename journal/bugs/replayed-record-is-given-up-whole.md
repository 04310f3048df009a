# After a restart, the destage gave up all blocks of a damaged record

An independent tester (a model) found it by reading the fix that commits unreadable blocks as lost. The script is
`restart_loses_intact_log_blocks`. Each copy had one corrupt block, and all 64 blocks of the record were lost. No release had it.

**Cause.** Replay marks a record with a bad digest, and every read of such a record failed without touching the device. A record
of up to four blocks was likewise verified only as a whole. The destage took either answer for the state of each block.

**Fix.** Both kinds of record are now read block by block, against the checksums in their batch header. An unreadable header
gives a device error, not corruption. A block counts as lost only if its own read fails twice, a second apart.

**Test.** `UnreadableRecordTest.ReplayedRecordLosesOnlyTheBlockThatIsCorruptOnBothCopies` and `SmallRecordThatIsCorrupt*`.

**Not fixed.** Compaction drops all data of a record that it cannot read, as it always has. If both copies compact such a record,
its intact blocks are lost too.
