# Requests of an ended mapping hung during other hosts' migration

Found by an independent tester (a model), whose part was the drivers. The script is
`mapping_hangs_after_export_ends.py`. A write waited for as long as that migration was open.

## Cause

Any open migration was taken to have the mapping as its second export.

## Fix

`volume map` passes the export's host to its server, which then knows whether that host takes part. The requests still
wait while no manager answers the server, since a restarting host looks the same.

## Test

`test_ended_mapping_fails_during_a_migration_between_other_hosts`. It fails on 4020294.

## Cost

`volume map --nbd-uri` asks a manager for up to 1 s.

## Later

`test_ended_mapping_fails_while_no_manager_answers` was the expected failure of the remaining wait. An independent tester (a model;
part: clients) found two more mistakes in the same decision. Both tests failed before.

| Script | Cause and fix | Test |
|---|---|---|
| `ended_mapping_hangs_during_later_migration` | The host took part in the migration with a later export. `ShowVolume` now reports `migration_nbd_uri` | `test_ended_mapping_fails_during_a_later_migration_from_its_host` |
| `mapping_ends_at_host_restart` | A snapshot's URI, or one without a name, differed from the volume's and so counted as ended. The server asks for the snapshot's exports, and `map` refuses another name. A request still tries the socket after an end, so a wrong verdict does not last | `test_mapped_snapshot_waits_for_its_host_and_fails_after_its_detach` |

The first version of that fix asked `ShowSnapshot`, and a tester (a model) of the fixes broke it: `mapped_snapshot_end_is_misjudged`.
A renamed or deleted volume looked like an end, and another host's export like none. `ListSnapshots` now returns the ids of the exports
with a name, from which the server computes their sockets' names. The same test covers the deletion and the other host, and failed before.

The wait for a manager is gone too, if the host has learned of the end. An export that ends with an NBD client leaves an empty file `SOCKET.ended`, which the mapping
checks first, and a mapping now always keeps one connection. A shard keeps its last 256 such files, and a start of the host keeps the latest 256; at first it removed all (the case `after_the_end`, which failed before).
An export that ends while its host is down has no such file, so only a manager knows (`during_the_end`, an expected failure).
