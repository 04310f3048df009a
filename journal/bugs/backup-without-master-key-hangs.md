# A backup without its master key waited for a day

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`backup_without_master_key_hangs.py`. Its error named no key.

## Cause

Only attaches and migrations checked the key, and a host waits for one without a limit.

## Fix

Every new snapshot export checks it.

## Test

`EncryptionCompletenessTest.TransferWithoutItsMasterKeyFailsAndDegradesTheHealth`. It fails on 4020294.
