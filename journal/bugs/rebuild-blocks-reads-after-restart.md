# After a restart, reads waited for a rebuild

**Found by.** An independent tester (a model) whose part was "sizes". Script:
`rebuild_blocks_reads_after_restart`.

**Symptom.** If the storage nodes restarted during a rebuild, reads of intact groups took up to 104 s.

**Cause.** Each page of a comparison queued for the permits of the rebuild's paced copies, even if
nothing differed.

**Fix.** A page without a difference takes no permit. Comparisons of complete in-sync replicas have their
own permits, and are not paced while the source is not caught up either. The script's reads took 0.8 to
1.6 s in three runs.

**Test.** `RecoveryProgressTest.ReadsAfterRestartDoNotWaitForRebuild`. An earlier version passed without
the fix, because its comparison began before the rebuilds.
