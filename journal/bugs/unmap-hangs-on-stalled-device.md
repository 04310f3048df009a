# `volume unmap` hung in the kernel while its device had a waiting request

**Found by** an independent tester (a model) of the clients: `unmap_hangs_on_stalled_device.py`. The command ignored `--timeout` and SIGKILL until the host returned.

**Cause.** For an open device, it undoes `LOOP_CLR_FD` with `LOOP_SET_STATUS64`, which waits for every request.

**Fix.** Before each of the two calls, it waits up to 2 s for a moment without requests, and otherwise reports the device as in use. `volume map` and the CSI driver use the same function.

**Limit.** A request that stalls between the last check and that call still blocks it.

**Cost.** If requests begin to stall between the two checks, the device is removed at its last close, which the error says. `volume map` cancels that; at first it returned such a device,
as an independent tester (a model) showed with `map_returns_device_marked_for_removal.py` (`test_map_cancels_a_removal_that_waits_for_the_last_close`).

**Test.** `test_stalled_mapping_answers_stat`, which failed before.
