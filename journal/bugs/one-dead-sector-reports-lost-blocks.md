# One dead sector was reported as lost data

**Found by.** An independent tester (a model) whose part was "the storage fixes". Script:
`one_dead_sector_reports_lost_blocks`.

**Symptom.** A sector that stayed unreadable after each rewrite, on one replica, made health `critical`.

**Cause.** The [new report](unreadable-block-is-only-degraded.md) concluded from a block that was
still bad that the source had no copy.

**Fix.** A source counts as asked in vain only if its response had no current copy of any bad block.

**Test.** `UnreadableSectorTest.SectorThatNoWriteRepairsIsNotCritical`.
