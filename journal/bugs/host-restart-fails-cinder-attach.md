# A host's restart failed Cinder's connections at once

**Found by** an independent tester (a model) of the clients: `planned_restart_fails_cinder_attach.py`. A cold migration left its instance in `ERROR`, and a live one left a reservation.

**Cause.** A manager refuses an attach or a migration after one failed ping of the host, with a final code, and Cinder repeats no call.

**Fix.** Cinder's client repeats the call after that refusal for 15 s, within its own deadline, for at most 8 calls at a time. The manager is unchanged: it does not know when a host stopped, and the CLI should refuse a dead host at once.

**Wrong guess.** At first every call of both drivers waited. About 40 calls for a dead host then occupied all of Cinder's 20 workers or the CSI controller's threads, and delayed calls for healthy hosts,
as an independent tester (a model) showed with `dead_host_blocks_cinder_workers.py` and `dead_host_blocks_csi_controller.py`. CSI does not wait, because its sidecar repeats calls.

**Cost.** Cinder's attach to a dead host fails after up to 15 s. A longer outage has the old effects, and so has a call beyond the 8 that wait for any host.

**Test.** `test_attach_and_migration_wait_for_their_host`, which failed before. `test_only_a_limited_number_of_calls_wait_for_a_host` failed without the limit; its last assertion is an expected failure for the call beyond it.
