# `create-ca` and `metadata backup` replaced other files

Found by an independent tester (a model), whose part was "operator". The script is
`create_ca_overwrites_key.py`. With `ca.crt` moved away, a repeated `create-ca` replaced the authority's key.
That `metadata backup` replaced any file was known.

## Cause

`create-ca` tested only the certificate's path, and `metadata backup` tested nothing.

## Fix

`create-ca` fails if the key exists alone, and creates both files with `RENAME_NOREPLACE`. A backup replaces
only a regular file that is empty or holds a valid backup.

## Test

`test_create_ca_keeps_a_key_without_certificate` and `test_backup_replaces_only_a_backup`.
