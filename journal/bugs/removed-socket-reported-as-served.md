# A removed socket was reported as served

Found by an independent tester (a model), whose part was "environment". The script is
`removed_socket_reported_as_served.py`. After `socket_directory` was deleted, `volume attach` printed a path
that did not exist.

## Cause

The host created the directory and each socket once.

## Fix

Each export checks its paths once a second, and creates them again without closing a connection.

## Test

`test_group_reaches_the_socket_also_after_its_directories_are_removed`.
