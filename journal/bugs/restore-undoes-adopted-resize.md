# A restore undid a resize that the host had acted on

Found by an independent tester (a model), whose part was "restore". The script is
`restore_undoes_adopted_resize.py`. etcd was lost directly after `volume update --size`. The guest wrote
beyond the old size, and the restore cut those writes off.

## Cause

Hosts journaled only the records in responses. A record that a manager pushed with `AdoptVolumeRequest`
counted as known in later syncs, so it never came in a response.

## Fix

`NodeJournal::accept_pushed_view` journals it. No other request has a record. Commands also [wait for the
replicas](restore-undoes-confirmed-commands.md).

## Test

`RestoreFaultTest.UpdateThatOnlyTheAttachedHostHasSeenSurvives` failed before the fix. It pauses the storage
nodes, so that only the journal can pass it.
