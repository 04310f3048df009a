# An instance that started while its host was down left its volume `attaching`

**Found by** an independent tester (a model) of the clients, with real Nova, Cinder and libvirt: `instance_start_leaves_volume_attaching.py`. The fix that renews an ended
export at an instance's start had caused it.

**Cause.** A stopped host has no socket either, so Nova's driver asked Cinder for a new connection. That call waits for the host for up to 300 s, and Cinder's API gives up
after 60 s. When the host returned, cinder-volume set the status to `attaching`, which nobody completed.

**Fix.** `initialize_connection` fails if it ends after 90% of `rpc_response_timeout`, and Cinder then changes no status. That covers every attach, and not only the renewal.
An existing export stays, and a new one is undone. An administrator resets a volume that is already `attaching`.

**Test.** `test_connection_fails_after_the_timeout_of_its_caller` failed before.

**What remains.** Such a start still waits 65 s for each volume. A failure of Nova's own `attachment_complete` leaves `attaching`, as in any attach.
