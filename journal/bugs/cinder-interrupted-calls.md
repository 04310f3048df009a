# Failed and interrupted Cinder calls left volumes stuck

An independent tester (a model; part: drivers) found it. Script: `cinder_failed_attach_strands_volume`,
`cinder_failed_migration_blocks_evacuation` and `cinder_restart_strands_image_copy`.

An `available` volume stayed attached, a volume stayed `migrating`, and an image copy that a restart ended left an
undeletable volume or a snapshot.

**Cause.** Cinder terminates only connections whose `initialize_connection` has succeeded, and the driver undid nothing
after a failure or a restart.

**Fix.** Before it attaches, the driver stores the host in the volume's admin metadata, and it clears that on success.
Every later call on the volume's connections, and its deletion, first ends a connection that is still recorded there. An
upload and a deletion remove earlier uploads' snapshots.

**What failed.** Ending every attachment that Cinder has no record of would need no marker. But it would fence an
administrator's attachment, and a guest between the driver's return and Cinder's update of its record.

**Test.** `test_interrupted_calls_leave_nothing_that_blocks_later_ones`.

**Cost.** Volumes that the earlier release has stranded have no such record, and need `twinblk volume detach`. The
snapshot of an interrupted upload stays until the volume's next upload or deletion.
