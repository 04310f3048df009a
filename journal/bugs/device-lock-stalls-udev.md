# A daemon on a block device blocked udev's queue for three minutes

An independent tester (a model) found it in a VM. The script is `device_lock_stalls_udev`. The install steps of a second role also replaced the first one's rule.

**Cause.** udev takes a shared `flock` on a device for each event, and the daemon held an exclusive one.

**Fix.** A block device gets a shared lock. `O_EXCL`, which every release uses, excludes a second daemon. Each role has its own rules file.

**Test.** `test_block_device_is_exclusive_but_admits_the_lock_of_udev`. The script needs a VM with systemd, and was not run again.
