# Deleting a migration source's attachment did not fence a source that wrote

An independent tester (a model; part: drivers) found it. Script: `cinder_detach_spares_writing_source`.

In 24 of 30 deletions the source kept the volume, and Cinder's only remaining attachment failed.

**Cause.** The driver committed the migration and then ended it with a forced attach. A write of the source between the
two took the volume back.

**Fix.** `AttachVolume` with `force` and `keep_migration_export` moves the volume and ends the migration in one
transaction. A repeated deletion waits until the source has lost the lease.

**What failed.** A retry loop in the driver cannot work, because the return has already ended the destination's export.

**Test.** `test_deleting_the_attachment_of_a_writing_source_fences_it`.

**Cost.** One API field. Upgrade the managers before the driver: an earlier manager ignores the field, and gives the
destination a new export.
