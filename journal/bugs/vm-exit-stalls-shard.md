# The exit of a VM stalled its shard

Found by an independent tester (a model), whose part was "clients". The script is `vm_exit_stalls_shard.py`.
Neighbours stalled for 0.1 to 0.4 s for each GiB of the guest's memory.

## Cause

The shard's thread called `munmap`. After QEMU's exit, that call also freed all of the guest's memory.

## Fix

One thread of the process unmaps shared memory. It does so 16 MiB at a time, because each call holds the lock
that a shard's `mmap` needs.

## Test

`VhostUserIsolationTest.ServerThreadDoesNotFreeTheMemoryOfAnExitedGuest` compares CPU times of one thread.
