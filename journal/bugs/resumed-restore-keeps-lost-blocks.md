# A resumed restore published a volume with unreadable blocks

**Found by** an independent tester (a model) of the operator's tools, with `resumed_restore_keeps_lost_blocks.py`. The storage nodes lost blocks of the staging volume while a restore was
interrupted. The repeated command skipped them, and exited with 0.

**Cause.** Only `node remove --accept-rollback-risk` reset the cursor.

**Fix.** A restore checks a staging volume that it finds. If that has lost blocks, it deletes it and starts again. A check with `skips_data` did not find erased pages, so it reads the data.

**Test.** `test_restore_survives_its_host_and_resumes_after_a_kill`'s second case failed before, and the script passes.

**Cost.** A resumed restore first reads its stored part through a manager.

**A bug of the fix.** A tester of the fixes showed with `resumed_restore_times_out_in_check.py` that a check longer than `--timeout` stopped all progress. Half and an eighth of a 10 s timeout still left the copy too little.
The next fix gave the check an eighth of the time and let it end unfinished, which brought the first bug back. It also accepted stripes that the check could not reach.

**The final rule.** The stored part is kept only if a complete check finds it consistent, and is otherwise written again. After the check, `--timeout` restarts at each written pack, for the
cluster and the repository alike, so that copy ends however long it takes. The test's third case was an expected failure, and its copy now outlasts its timeout. Both scripts pass.

**Rejected.** Reading the stored part through the relay host, which would show progress: its caches can hide a loss.

**Cost.** A resumed restore can run longer than `--timeout`. It copies everything again if its check exceeds that, or if stripes are unreachable.

## Blocks that are lost in the log

**Found by** a tester of that rule (a model), with `resumed_restore_skips_lost_log_blocks.py`. The check reads only the storage nodes, but the cursor also covers the dirty data.

**Fix.** The staging volume is destaged before the check, within the same timeout. The test's case `host` failed before, and the script passes.

**Cost.** A resumed restore waits for that destage, and starts again if it exceeds `--timeout`.
