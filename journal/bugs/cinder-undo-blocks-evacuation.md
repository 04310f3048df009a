# The undo of a failed Cinder call blocked a dead source's evacuation

An independent tester (a model; part: the fixes of frontends and drivers) found it. Script:
`cinder_pending_connection_blocks_evacuation`.

After a live migration had failed on a dead source, deleting the source's attachment failed until its mirror had
destaged the whole backlog. Release 4020294 does not have this bug.

**Cause.** [The undo](cinder-interrupted-calls.md) ran before every call, and waited for the dead attached host. [The
wait for a fence](cinder-detach-spares-source.md) also took a mirror that held the lease only to destage for a host that
still served.

**Fix.** The deletion of an attachment comes first, and detaches a migration whose destination no attachment has. The
undo follows. The wait applies only to a host of the open fragment.

**Test.** `test_failed_migration_does_not_block_the_evacuation_of_a_dead_source`.

**Cost.** None.
