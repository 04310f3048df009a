# Open: an instance cannot start after the rollback of a completed migration

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`nova_rollback_detaches_remaining_attachment.py`. The source's attachment named a socket that no longer existed.

## Cause

The destination's first write ends the source's export. Nova then deletes the destination's attachment, and its hard
reboot uses the stored path without asking Cinder.

## Fix

None. Cinder's driver could attach the volume again, but that export has a new path, and Nova would still use the old
one. Reusing a path would admit the source's outdated guest. A fix must refresh the connection in Nova's driver.

## Test

`test_source_connection_works_after_the_rollback_of_a_completed_migration` is an expected failure. It requires that a
new attachment has the destination's writes.
