# The health was `ok` while no volume could be attached

Found by an independent tester (a model), whose part was other systems' bug reports. The script is
`expired_vault_token_raises_no_alert.py`. An expired token gave only warnings, which no metric has.

## Cause

Key problems did not count for the health.

## Fix

An unreadable source or a missing key makes it `degraded`, so the existing alert fires. A key that the operator has
declared lost stays a warning.

## Test

`EncryptionCompletenessTest.TransferWithoutItsMasterKeyFailsAndDegradesTheHealth` and
`test_manager_with_other_keys_is_reported_and_avoided`. They fail on 4020294.
