# A resumed restore published a volume with unreadable blocks

**Found by** an independent tester (a model) of the operator's tools, with `resumed_restore_keeps_lost_blocks.py`. The storage nodes lost blocks of the staging volume while a restore was
interrupted. The repeated command skipped them, and exited with 0.

**Cause.** Only `node remove --accept-rollback-risk` reset the cursor.

**Fix.** A restore checks a staging volume that it finds. If that has lost blocks, it deletes it and starts again. A check with `skips_data` did not find erased pages, so it reads the data.

**Test.** `test_restore_survives_its_host_and_resumes_after_a_kill[True]` failed before, and the script passes.

**Cost.** A resumed restore first reads its stored part through a manager.
