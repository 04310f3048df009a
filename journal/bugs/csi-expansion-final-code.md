# An expansion during a restart of the host was never repeated

An independent tester (a model; part: clients and connectors) found it. Script:
`csi_expansion_stops_after_host_restart`.

The volume grew, but its file system did not, and kubelet made no second call.

**Cause.** Every failure of `volume map` was `FAILED_PRECONDITION`, which for `NodeExpandVolume` means that the volume
cannot grow while in use.

**Fix.** It is `UNAVAILABLE`.

**Test.** `test_expansion_during_a_host_restart_fails_with_a_transient_code`.

**Cost.** None.
