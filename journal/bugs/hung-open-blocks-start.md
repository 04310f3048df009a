# A host blocked at its start while opening its cache device hung

The documents had this limit. It has no script.

**Cause.** Only the operations on the open device had a timeout, but not `stat`, `open` and the directory's sync.

**Fix.** They run on a detached thread. After 30 s the host starts without the device, and restarts once it opens. The
creation of a new file has no timeout.

**Test.** `test_unusable_cache.py::test_host_starts_although_opening_its_device_hangs` fails without the timeout.

**Not fixed.** A state directory on a hung file system still blocks the start, until it answers. No fix was coded. A host that started without it
would forget its revocations and its evidence of a rollback of etcd, and one that exited would stay down where no service manager restarts it.
A temporary directory has the first cost twice: what the host records there is lost when it returns to its own. `status` shows the waiting host as down, and
[names a running one](misleading-drain-check-and-timeout-reports.md) whose directory hangs.
`test_host_starts_although_its_state_directory_hangs` is the expected failure, and also requires that the host starts afterwards.
