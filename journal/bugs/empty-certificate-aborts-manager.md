# An empty certificate file aborted the manager

Found by an independent tester (a model), whose part was "restore". The script is
`empty_certificate_aborts_manager.py`. The process ended with SIGABRT within 2 s.

## Cause

gRPC's file watcher read the files itself, and gRPC asserts that they are not empty.

## Fix

gRPC watches copies in memfds. A thread replaces them only with contents that OpenSSL has accepted, so the
previous certificate stays in use meanwhile.

## Test

`test_manager_keeps_its_certificate_while_the_file_is_empty`.

## Costs and alternatives

gRPC 1.51's public headers have no certificate provider that a program can update.
