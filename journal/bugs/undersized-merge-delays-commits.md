# A merge of undersized stripes delayed commits for seconds

**Found by.** `MoveUnderLoadOtherSeedTest.WritesRecoverAfterStalledDestageHasFilledTheBudgets`, after other fixes had changed its schedule.

**Symptom.** Three seconds after two paused storage nodes returned, one writer completed nothing for over a second.

**Cause.** A round merged all undersized stripes of similar size, whatever the limit of a round. That was the whole volume, 4,096 blocks instead of 1,024, which took 14 s on saturated drives.
The guest's commits reached the limit of undersized stripes meanwhile, and waited for it.

**Fix.** The merge takes the smallest stripes up to the limit of a round, and at least eight.

**Wrong guess.** That the [limit on shares](rebuild-takes-admitted-space.md) was the cause. It made the commits smaller, but the test still failed without it.

**What remains.** Commits still wait for a round in progress once they reach that limit.
