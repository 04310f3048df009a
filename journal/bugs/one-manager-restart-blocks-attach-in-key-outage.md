# One manager's restart blocked every attach while Vault was down

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`one_manager_restart_blocks_attach_in_key_outage.py`. Two other managers had the key, but the client always asked the
first.

## Cause

The manager required the key itself, although a host asks every manager.

## Fix

Managers ask each other for their key ids. An attach needs the key on any of them. A creation needs a readable source,
so a manager without one sends the client on, but only if another has one; otherwise the client would retry until its
timeout.

## Test

`EncryptionCompletenessTest.RestartedManagerAttachesWhileAnotherHasTheKey`. It fails on 4020294.
