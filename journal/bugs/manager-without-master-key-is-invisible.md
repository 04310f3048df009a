# A manager that lacked the master key was invisible

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`manager_without_master_key_is_invisible.py`. The rotation succeeded and the health was `ok` until the other manager
stopped.

## Cause

Each command looked only at the answering manager's keys.

## Fix

`status`, `key list` and `key rotate` ask every manager. A rotation fails unless each that answers has the same active
key.

## Test

`test_manager_with_other_keys_is_reported_and_avoided`. It fails on 4020294.

## Cost

`status` makes each manager read its key source, at most once a second.
