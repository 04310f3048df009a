# A vhost-user guest of an ended export hung

Found by an independent tester (a model), whose part was the frontends. The script is `ended_export_hangs_guest.py`. Its
read neither completed nor failed after a forced attach elsewhere.

## Cause

The host closed the connection after 10 ms, and a disconnected QEMU leaves its requests in the rings.

## Fix

The ended export stays, and fails every request, while a vhost-user guest is connected. The guest still hangs if its
host restarts, the volume is deleted, or a later export of that volume ends on the same host.

It accepts no new vhost-user connection. The first version kept that socket, which an existing test of an aborted
migration noticed.

## Test

`test_requests_of_a_fenced_guest_fail`. It fails on 4020294.

## Later

A host now keeps every ended export that has a guest, also after the volume's deletion. Both cases are in that test, and failed
before. The restart stays open as `restart_hangs_fenced_guest`: the holder cannot tell an ended export from one that its new host
has not opened yet, and a wrong guess would fail the requests of a live guest. A fix is left to try, as a second reader (a model)
noted: the restarted host can tell once it has read the volume's record, and could then take the connection and fail its requests.
