# An instance could not start after the rollback of a completed migration

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`nova_rollback_detaches_remaining_attachment.py`. The source's attachment named a socket that no longer existed.

## Cause

The destination's first write ends the source's export. Nova then deletes the destination's attachment, and its hard
reboot uses the stored path without asking Cinder.

## Fix

If a disk's socket is absent for 5 s when Nova builds a domain, the compute driver updates that attachment in Cinder,
which attaches the volume without force, and stores the new path. After a failure it keeps the old path, because the
twinblk host may only be down.

Attaching again in Cinder's driver does not suffice: Nova would still use the old path, and reusing that path would
admit the source's outdated guest.

## Test

`test_instance_starts_after_the_rollback_of_a_completed_migration`, which failed before, replaces the expected failure.
That one demanded the attachment directly after the rollback, which no instance could have used.

## Cost

The user `nova` must be in `socket_group` to see that a socket is absent. Until the instance starts, Cinder shows an
attachment that twinblk lacks.
