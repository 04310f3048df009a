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
