# A salvage never completed after the log was lost during a destage

An independent tester (a model) found it in its part `writelog`. The script is `salvage_waits_for_interrupted_destage`.
`volume salvage` timed out with `has not changed the root`, and so did every later change of that root.

**Cause.** A new snapshot waited for the commit of the staged part of a span, which needed the lost records.

**Fix.** A stalled span [gives up its staged extents](destage-retries-fill-cluster.md) after 2 s, which lets the waiting
snapshots commit at the root's sequence.

**Test.** `UnreadableRecordTest.SalvageCompletesBesideAStalledDestage`.

**Not reproduced.** The script later failed once on a loaded machine, and its output was not kept. It then passed 24 runs, 20 of them five at a time on two CPUs, with the kill 0 to 5 s after the attachment.
