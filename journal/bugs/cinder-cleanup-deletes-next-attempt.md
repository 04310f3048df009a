# Cinder's cleanup deleted a volume that was available and written

An independent tester (a model; part: drivers) found it. Script: `cinder_reschedule_deletes_available_volume`.

After a partition, the deletion for a failed creation ran later than the second creation, and deleted its volume.

**Cause.** Cinder schedules the next attempt first, and then calls `delete_volume` for the failed one. Both use one
name.

**Fix.** That call is recognized by its cleared host. It waits for the scheduler's decision in Cinder's database, and
deletes only if no backend was chosen.

**What failed.** A lock around both calls, which the report suggests, does not order them: the second creation can take
it first. Binding once does not help either, because the second creation adopts the first one's volume. Deleting when
another backend was chosen is unsafe too, since two backends can be one cluster.

**Test.** `test_cleanup_of_a_failed_creation_deletes_only_an_abandoned_volume`.

**Cost.** If the first attempt did create the volume and the next one goes to another storage system, an unused volume
remains.
