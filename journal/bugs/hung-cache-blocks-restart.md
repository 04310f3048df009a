# A host with a hung cache device neither stopped nor started

An independent tester (a model) found it in its part `disk`. The script is `hung_cache_blocks_restart`. SIGTERM closed the
exports but did not end the process, and each restart after SIGKILL found the device in use.

**Cause.** The device's destructor waited for its operations without a limit. The kernel keeps a killed process's lock until
those end. The sync, the label read and the replay of a start had no limit either.

**Fix.** The destructor abandons its operations after 5 s without a completion. A lock whose process has ended counts as a
failed device. The new process then never touches the device, and has a lock id of its own, so late writes and the lease
rules are as after a crash. During a start, `StartupDevice` fails a device that completes nothing for 30 s.

**Test.** `test_unusable_cache.py::test_host_serves_without_an_unusable_device[lock_of_dead_process]`,
`test_stop_abandons_the_operations_of_a_hung_device` and `CacheDeviceTest.HungDeviceOpensWithoutLogAndSlowDeviceWithIt`. In
the script the guest is served 30 s after SIGTERM.

**Limits.** A hung file system can still block `open`, and so can a state directory on the same disk. After SIGKILL, a kernel
worker that waits uninterruptibly can keep the old process's ports.
