# A probe of a hung cache device kept its host from starting (a regression)

An independent tester (a model) found it. The script is `shared_lock_blocks_restart`. A process took the shared lock that udev's workers take and
blocked in a read. The restarted host then exited with "is in use".

**Cause.** Since [the daemon's lock is shared](device-lock-stalls-udev.md), a device can have several. The search for the lock of an ended process
stopped at the first running owner.

**Fix.** One lock of an ended process decides, whatever other locks the device has. The host starts without the device, as before that change.

**Test.** `test_lock_of_a_running_prober_does_not_hide_that_of_a_dead_process`.

**Cost.** If a running daemon's device also has the lock of an ended process, a second host that is given that device starts without it instead of exiting.
