# A salvage never completed after the log was lost during a destage

An independent tester (a model) found it in its part `writelog`. The script is `salvage_waits_for_interrupted_destage`.
`volume salvage` timed out with `has not changed the root`, and so did every later change of that root.

**Cause.** A new snapshot waited for the commit of the staged part of a span, which needed the lost records.

**Fix.** A stalled span [gives up its staged extents](destage-retries-fill-cluster.md) after 2 s, which lets the waiting
snapshots commit at the root's sequence.

**Test.** `UnreadableRecordTest.SalvageCompletesBesideAStalledDestage`.
