# A host's restart failed Cinder's connections at once

**Found by** an independent tester (a model) of the clients: `planned_restart_fails_cinder_attach.py`. A cold migration left its instance in `ERROR`, and a live one left a reservation.

**Cause.** A manager refuses an attach or a migration after one failed ping of the host, with a final code, and Cinder repeats no call.

**Fix.** The drivers' client repeats that refusal for 15 s, within its own deadline. The manager is unchanged: it does not know when a host stopped, and the CLI should refuse a dead host at once.

**Cost.** A driver's attach to a dead host fails after 15 s. A longer outage has the old effects.

**Test.** `test_attach_and_migration_wait_for_their_host`, which failed before.
