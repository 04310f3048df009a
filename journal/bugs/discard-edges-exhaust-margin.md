# Unaligned discards deadlocked a volume in a full cluster

**Found by.** An independent tester (a model) of overload. Script: `unaligned_discards_deadlock_full_cluster`.

**Symptom.** After about 1,100 discards from a partition at sector 63, destage stalled, and every later discard hung.

**Cause.** Each partial block of a discard is a write of 4 KiB. Those passed the stopped admission without a total limit and used up its margin. The blocks that they replaced stayed
below the garbage allowance of 10%, so nothing was collected.

**Fix.** The cluster is *exhausted* once half of the margin is used. Partial blocks then wait while whole blocks still pass, and the allowance is zero: any stripe with one dead page
in 256 is a victim. Each partial block leaves a dead page, so collection can always return what they took.

**What remains.** If a snapshot or a parent keeps the old block, a partial block needs new space and waits like a write.

**Test.** `FullBackendTest.ManyMisalignedDiscardsCompleteAndResumeWrites`.

**Cost.** An exhausted cluster may copy 255 pages to free one. Ordinary writes stop before that state.
