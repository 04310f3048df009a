# A read-only pod mount lost `noexec`, `nosuid` and `nodev`

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`csi_read_only_mount_drops_flags.py`. A program on the volume ran.

## Cause

`mount -o bind,ro` remounts, which clears every flag that it does not name.

## Fix

The publication names the flags of the staging mount.

## Test

`test_read_only_publication_keeps_the_mount_flags`. It fails with the earlier driver.
