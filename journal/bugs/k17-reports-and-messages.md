# Small faults in reports and messages (K17, fixed in part)

Known from the documents and from earlier testing. jq rounded ids above 2^53. An unreadable rotated key and a
node that reused a removed name gave no message. The printed XML always said `vda`.

## Fix

JSON has `id_string` beside `id`, whose type programs rely on. Both silent cases are logged, and the XML's
heading says to choose the device name.

`--check` read only the file, and accepted absent devices and CPUs. It now looks for them, so it must run on the node's machine.

`status` omitted oversubscription with slow syncs, because the demand then waits on the hosts and no storage shard sees it.
It now also compares the paid rates of the volumes that report `backend_latency` with the measured capacity.

## Test

`StormTest.OversubscriptionIsReportedDespiteSlowSyncs`, `test_oversubscription_is_reported_with_storage_on_disk`,
`test_ids_survive_a_parser_with_only_doubles`, `test_unreadable_key_and_removed_name_are_logged`, and two
cases of `test_invalid_file_is_rejected_with_line_and_key`.
