# A host blocked at its start while opening its cache device hung

The documents had this limit. It has no script.

**Cause.** Only the operations on the open device had a timeout, but not `stat`, `open` and the directory's sync.

**Fix.** They run on a detached thread. After 30 s the host starts without the device, and restarts once it opens. The
creation of a new file has no timeout.

**Test.** `test_unusable_cache.py::test_host_starts_although_opening_its_device_hangs` fails without the timeout.

**Not fixed.** A state directory on a hung file system still blocks the start.
