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
before.

The restart followed, as a second reader (a model) proposed. The frontend record names its host and export. A restarted host reads the volume's record for each
running guest whose socket has not returned after a second. If that export has ended, it listens on the path until the guest or its holder connects, and fails every request.
A wrong guess would fail a live guest's requests, so the read is linearizable, and a record that a restore has not verified decides nothing.
The cases `restart` and `deletion_and_planned_restart` of that test cover it; the first was an expected failure. A record of an earlier release names neither export nor host, so the host takes the export from the socket's name,
and requires that no host has it (the case `upgrade`, which failed before). Its guest still waits if that name is a hash, which a path above 107 bytes needs,
or if the volume was deleted or renamed: it could then be of another cluster with the same directory.
`test_guest_of_another_cluster_in_the_socket_directory_is_not_failed` fails without that rule, for a renamed and for a deleted volume. It matters only for clusters with the same
volume ids: each cluster draws a random prefix, and an id that it never allocated decided nothing before either.

That test timed out in 2 of 114 runs. The guest's kernel reported the failed read inside the line with a command's exit code, so the harness never saw that line.
The test now silences the console, and the harness accepts a message before the line's end.
