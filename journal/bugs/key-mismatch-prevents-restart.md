# A daemon that started during a rotation stayed down

A lead of an independent tester (a model), without a script. Between the two renames, key and certificate do not match. A daemon that
started then exited with 2, after which systemd does not restart it.

**Fix.** A mismatch exits with 1. `--check`, which had not loaded the key at all, reports it with 2.

**Test.** `test_start_between_the_two_files_of_a_rotation_can_be_repeated`, for all four roles.

**Cost.** With a wrong key, systemd restarts the daemon every 200 ms, and each start logs the cause.
