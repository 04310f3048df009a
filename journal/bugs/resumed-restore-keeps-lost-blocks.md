# A resumed restore published a volume with unreadable blocks

**Found by** an independent tester (a model) of the operator's tools, with `resumed_restore_keeps_lost_blocks.py`. The storage nodes lost blocks of the staging volume while a restore was
interrupted. The repeated command skipped them, and exited with 0.

**Cause.** Only `node remove --accept-rollback-risk` reset the cursor.

**Fix.** A restore checks a staging volume that it finds. If that has lost blocks, it deletes it and starts again. A check with `skips_data` did not find erased pages, so it reads the data.

**Test.** `test_restore_survives_its_host_and_resumes_after_a_kill`'s second case failed before, and the script passes.

**Cost.** A resumed restore first reads its stored part through a manager.

**A bug of the fix.** A tester of the fixes showed with `resumed_restore_times_out_in_check.py` that a check longer than `--timeout` stopped all progress. Half and an eighth of a 10 s timeout still left the copy too little.
Unless the health is `critical`, the check now gets an eighth of the time, is skipped if that is under 5 s, and may end unfinished. That script passes; the suite has no test of it.
A loss that the health does not show is missed in that case, which the test's third case shows as an expected failure.
