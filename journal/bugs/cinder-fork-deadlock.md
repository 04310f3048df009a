# `cinder-volume` froze when it forked during one of the driver's calls

An independent tester (a model; part: drivers) found it. Script: `cinder_image_copy_deadlocks_after_fork`.

The child for `qemu-img` waited on a futex in gRPC's fork handler, and the parent waited for the child.

**Cause.** gRPC 1.51 restarts its thread pool in every forked child, under locks that other threads may have held.

**Fix.** Cinder's process never initializes gRPC. Its calls run in up to 20 worker processes. The script's default mode
uses a constructor argument that is gone; its `--cinder` mode still applies.

**What failed.** `GRPC_ENABLE_FORK_SUPPORT=0` looked like the whole fix, and the race is too rare for the script to
refute it. The test did: the child still had 34 threads.

**Test.** `test_fork_of_cinder_runs_no_handler_of_grpc` counts the threads of a forked child. It does not depend on the
race.

**Cost.** Up to four idle Python processes for each backend.
