# The rebuild of one rack takes the space that is reserved for waiting dirty data (open)

**Found by** an independent tester (a model; part: core): `rack_rebuild_takes_reserved_space.py`.

**Symptom.** A partitioned host had 40 MiB of dirty data, and another volume filled four drives of 512 MiB up to that reserve. One rack was lost and rebuilt. After the partition, 9 MiB never fitted.

**Cause.** The waiting bytes are subtracted from the present free space, but not from [the space that a rebuild leaves](rebuild-takes-admitted-space.md).

**Failed attempt.** With more than three racks they were subtracted from both. Subtracting them once changed nothing: the floor of that space is the sum of the drives' destage margins, 41 MiB here,
and the lost rack takes up to a third of it along. So they counted 1.5 times. That passed a fill at 8 MiB/s (`rack_rebuild_with_slow_fill.py rack_loss`), but neither the original script nor
`WaitingDataRebuildTest`, because a manager starts to survey the hosts only at 60%, a few percent before the shares must end.

**Why it was reverted.** One host that could not destage about 2% of the cluster's capacity stopped the writes of all hosts from a fill of about 60%, and `status` called a storage node full.
Another tester (a model; part: core) showed that with `waiting_data_reports_false_full_node.py`. That is worse than this bug, which loses no data.

**Not tried.** The hosts' own estimates could enforce a limit through `margin_bytes`, but that also decides whether discards may write partial blocks.

**Rejected by reasoning.** Repair could leave the waiting bytes free, since the servers learn the margin with the group table. But a refused volume waits for ever, and its dirty data, which has two copies,
would then keep stripes without redundancy. That weakens B11 to fix a bug that loses no data.

**Test.** `WaitingDataRebuildTest.RebuildOfARackLeavesSpaceForAHostThatCannotDestage` is the expected failure.
