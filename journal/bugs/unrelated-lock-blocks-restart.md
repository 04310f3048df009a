# A lock on another file system kept a host with a hung device from starting

A developer (a model) saw `hung_cache_blocks_restart` fail beside other scripts. The first guess was [the shared lock](device-lock-stalls-udev.md), but that applies only to block devices.

**Cause.** The search for the lock's owner in `/proc/locks` compared only the inode number, so a running process with the same number on another file system counted.

**Fix.** A line with the device's own major and minor numbers decides. The others count only without one, since Btrfs and overlayfs can show other numbers there.

**Test.** `test_lock_on_another_file_system_is_not_taken_for_that_of_the_device`.

**Open.** The script failed once more on 286de87f, at a load average above 100: nine restarts in 40 s took the lock for a running process's. It passed alone. I did not find the cause, and no test shows it.
A guess is that another thread had reused the ended process's id, of which that machine had only 32,768.
