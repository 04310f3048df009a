# `socket_group` could not pass a parent directory

Found by an independent tester (a model), whose part was "environment". The script is
`socket_group_cannot_traverse_parent.py`. A member of the group got `EACCES`.

## Cause

The daemon created missing parents with mode 0700 and shared only the last directory.

## Fix

Every directory that it creates is shared with the group. Existing parents are unchanged.

## Test

`test_group_reaches_the_socket_also_after_its_directories_are_removed`.
