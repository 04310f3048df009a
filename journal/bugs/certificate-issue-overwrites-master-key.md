# `certificate issue master` destroyed the master key

Found by an independent tester (a model), whose part was operations. The script is
`certificate_issue_overwrites_master_key.py`. The command exited with 0, and the loss appeared after the manager's
restart.

## Cause

It replaced `NAME.key` whatever that held, and guarded only the name `ca`.

## Fix

It replaces only a PEM private key whose certificate is no authority. `key generate` could lose a key too, because it
read the file before it took the lock; it now reads under the lock, and keeps the file's mode and access control list.

## Test

`test_certificate_replaces_no_master_key` and `test_generated_keys_are_all_stored_and_keep_the_mode`. They fail on
4020294.
