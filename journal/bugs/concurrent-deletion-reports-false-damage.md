# `backup verify` reported damage while a backup was deleted

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`concurrent_deletion_reports_false_damage.py`. It advised to recover the objects of a backup that a retention job had
just removed.

## Cause

A missing object was damage even if its backup no longer existed. The collector had the same mistake.

## Fix

Both read the manifest again before they report. A deletion also collects without looking for its own marker, which a
parallel one may have removed.

## Test

`UnreliableStoreTest.DeletionAtAnyRequestIsNoDamageForAVerificationOrAnotherDeletion`. It fails on 4020294.
