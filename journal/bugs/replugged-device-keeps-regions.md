# A device that was plugged again on its chardev lost the connection

An independent tester (a model; part: frontends) found it. Script: `replugged_device_closes_connection`.

After `device_del` and `device_add`, the host closed the connection because a region overlapped another.

**Cause.** QEMU sets up the new device on the same connection, and the host ignored `SET_OWNER`, which starts that.

**Fix.** `SET_OWNER` without a started ring removes the regions, the log, the inflight region and the rings' settings,
in the host and in the holder.

**Test.** `ConnectionFailureTest.NewDeviceOnTheSameConnectionAddsItsRegionsAgain`.

**Cost.** None.
