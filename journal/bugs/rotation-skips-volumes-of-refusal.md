# `key rotate` succeeded while a refusal hid volumes

Found by an independent tester (a model), whose part was the upgrade. The script is
`rotation_skips_volumes_of_refusal.py`. A volume that the restore had not listed returned later, and needed the deleted
key.

## Cause

The rotation took the cached records for all volumes.

## Fix

Each page calls `require_complete_metadata`, which fails during a refusal and with an unreadable record. A manager that
has the key of no record reads a root before it refuses new volumes, because a restore can bring back ids from before a
rotation.

## Test

`EncryptionCompletenessTest.RotationIsRefusedWhileAVolumesRecordIsUnreadable`. It fails on 4020294. Only the script
covers the refusal itself.

## Cost

No rotation is possible until a refusal ends.
