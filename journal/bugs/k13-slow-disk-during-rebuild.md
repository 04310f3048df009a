# A slow storage disk during a rebuild stops writes (open)

**Found by.** It was known from the project's documents and history. Script:
`k13_slow_disk_during_rebuild`.

**Symptom.** With one node dead and another at 20 IOPS, no write completed for 11 to 12 s.

**Cause.** The slow node is one of the two in-sync replicas of the groups that are being rebuilt, so I13
keeps it until they are copied.

**Assessment.** The wait itself remains. Evicting it would leave one complete replica. If that one then died,
the old blocks would be only on the slow node and the new ones only on the joining one. P1 then needs a
recovery that combines two partial replicas, and a map that records since when each has been current. The
wait is the safe answer without that.

**Attempts to shorten the wait.** In `SlowStorageTest`, 1 of 24 seeds exceeded 3.5 s. Separate permits for
urgent copies made that 4. Also pausing the other copies made it 2, and lowered the median from 2.65 to
2.5 s. A trace then showed that the four urgent groups read one source at a time. With both changes and 16
groups, which was kept, the worst seed fell from 4.1 to 3.54 s. An earlier deadline for them gained nothing.

A later trace showed two more causes. Until the suspension, copies from the slow source held all four routine
permits, so the target was idle. After it, four routine groups started just before the urgent ones had their
listings. One source now gets at most two of those permits, and routine copies wait 250 ms when a group becomes
urgent. Over 32 seeds, the worst stall fell from 3.58 to 3.03 s
(`RecoveryProgressTest.SlowSourceDoesNotStopCopiesFromAnother` failed before).

A trace of the script itself showed that no copy was urgent at all. That required exactly one suspended node,
and the dead one counted too, as would any removed node for ever. Only nodes that still have in-sync replicas count
now (`GroupsThatASlowNodeBlocksAreRebuiltFirstAfterAnotherNodeDied` failed before). The script then passes, with
a worst window of 493 of 500, because the dirty budget outlasts the copy. With [a faster
report](refusal-hides-hung-device.md), the wait in the test below fell from 31 to 11 s. It still grows with
the size of the blocked groups.

**An attempt to remove it.** With the slow node evicted anyway, and the joining replica counted as the second copy, the test's write
took 1.9 s instead of 11.3 s. Emptying the one complete replica's device after that write then left the cluster unhealthy for the
120 s observed, although the slow device had recovered. Without the change it recovers, so the change was dropped.

**A design that was not built.** The map could mark the slow replica as the *base* and the joining one as current since then,
and let the two be merged if the third is lost. The joining replica would need a durable record that it has lost
nothing since, which today only a complete one has. A manager of the previous release would keep the marks without
maintaining them, and a merge on stale marks serves old data. Eviction, `node abandon` and the merge of restored maps would
all have to respect them. That risks wrong answers to remove a wait that takes two faults, and that two dead nodes cause too.

**Test.** `KnownLimitsTest.SlowDeviceDuringRebuildDelaysWritesOnlyUntilItsEviction` is an expected
failure.
