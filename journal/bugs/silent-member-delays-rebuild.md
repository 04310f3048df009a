# A powered-off member delayed its own rebuild by up to 4.5 s

**Found by.** `BackendTest.ThreeCopiesAreRestoredWithoutOperator`, in three of eight seeds, after other fixes had changed its schedule.

**Symptom.** A second server was lost 3.3 s after the first one's replacements had joined. They had not begun to copy, so seven groups needed `node abandon`.

**Cause.** The lost drive stays an outgoing member, and each round of comparison waited 2 s for its digest. A replacement waited for the round in progress and then for its own.

**Fix.** A shard whose drives are all suspended gets 500 ms. One that misses it counts as silent in that round, as before.
