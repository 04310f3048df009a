# Urgent copies waited for a hung source although another had returned

**Found by.** An independent tester (a model) whose part was the latest fixes. Script:
`urgent_copy_waits_for_hung_source`.

**Symptom.** The rebuild and destage stalled for all of 90 s. It was a regression of
[another fix](urgent-copy-livelock.md).

**Cause.** The source answers pings, so an urgent copy never timed out, and nothing restarted the catch-up.
The copies also kept their permits. Four such comparisons after a restart therefore stopped the reads of
groups that had no replica on the hung node.

**Fix.** The source ends a copy request once its device has completed no operation, or no read, for 5 s,
and refuses further ones while that lasts. The catch-up then frees its permit and tries the next source.
This needs no manager. My first version had a fixed limit, under which a device with a latency above 5 s would
never complete a copy. It is now at least twice the latest read's latency.

**Rejected.** Restarting a catch-up when the suspended sources change, and a timeout at the caller. Neither
can tell a hung source from a slow one, whose abandoned reads caused the earlier bug.

**Limit.** A source that still runs the previous release does not end such a request. Its upgrade does.

**Tests.** `RecoveryProgressTest.UrgentCopiesLeaveAHungSource` and
`HungSourceBlocksNoComparisonOfOtherGroups`. Both failed before the fix.
`CopiesCompleteFromASourceWhoseReadsTakeSeconds` covers the slow device.
