# `key rotate` gave a deleted volume's key a new wrapping

Found by an independent tester (a model), whose part was the operator's tools. The script is
`rotation_rewraps_deleted_volume.py`. After the guide's steps for erasure, the drives' freed space held the volume's key
under the new master key.

## Cause

A volume that ever had a reference keeps a hidden record until the background removes those, and the rotation covered
every record.

## Fix

The rotation waits for the removal of a hidden volume that no image, export or needed clone uses. Skipping it would
leave a record that needs a deleted key.

## Test

`EncryptionCompletenessTest.RotationDoesNotWrapTheKeysOfADeletedVolume`. It fails on 4020294.

## Cost

A rotation just after a deletion takes up to 20 s longer, or asks to be repeated.

The [review](key-and-backup-fix-review.md) narrowed this wait: a volume without references is skipped.
