# During a refusal, the witness of a refused volume could be drained and removed

An independent tester (a model; part: operator's tools) saw it once, and had no script. After the lift, the volume recovered without
its witness although nobody had accepted the risk, so a rollback of both copies could have gone undetected.

**Cause.** A refused record has no fragments, so [the check](drain-ignores-logs-of-refusal.md) asks the host. It counted only the
bytes of records, and a commit mark, a trim point or an anchor has none. A host whose cache device had failed also reported zero.

**Fix.** A host reports the number of refused or unlisted volumes of which its log has anything. A failed device counts like a
silent host. Blocking every drain during a refusal was rejected, since one refused volume would then pin every host.

**A second bug.** A witness that has no mark, because everything is destaged, can be drained. If it was then switched off, the lifted
volume waited until it returned or was removed. A completed drain now writes `refusal/drained/NAME`, and the lift clears that witness, unless
the host has been undrained or has another device. A host of 4020294 reports no such number.

**Test.** `RefusedWitnessTest`. `JournalLossTest.NewHostIsDrainedDuringARefusal` is its control.
`JournalLossTest.LiftedVolumeDoesNotWaitForADrainedWitness` shows the second bug, and fails with its fix reverted.
