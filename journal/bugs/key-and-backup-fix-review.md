# Bugs in the first fixes of keys and backups

An independent tester (a model) who read the fixes found these. The first five have scripts.

## Fix

| Bug | Cause and fix | Test |
|---|---|---|
| `empty_listing_destroys_released_repository`: the first deletion in an earlier release's repository still freed other backups | It has no sentinel and no roster. The deletion now fails unless the listing that it relies on has the backup itself | `DeletionWithoutARosterFailsAfterAnEmptyListing` |
| `full_backup_fails_concurrent_readers`: `--full` made a running restore report damage | It deletes the replaced backup. A restore and a verification now start again with the replacement | `VerificationByNameFollowsAReplacementAtAnyRequest`; only the script covers the restore |
| `abandoned_clone_blocks_rotation`: every `key rotate` failed | It waited for a deleted volume that a lost clone's reference keeps. It now waits only while a record asks for the removal of a reference, and skips a volume without references. A first fix also waited for those, and failed in 3 of 18 runs, in which the record stayed with its root lease; why it stays is not known | `RotationCoversADeletedVolumeWhoseCloneHasNoRecord` |
| `reinstatement_ignored_after_restore`: a name stayed revoked for good | The restore had no record, so none superseded the stored copies. `certificate reinstate` now writes one | `test_name_that_only_the_stored_list_has_is_reinstated` |
| `encrypt_hangs_on_released_host`: `volume encrypt` never returned during a rolling upgrade | An older host does not report that it has the key. Its count of plaintext now implies that | `EncryptionEndsOnAHostThatReportsOnlyItsPlaintext` |
| A rotation left the record's copy of a key under the old master key for minutes | It now writes that copy | `RotationCoversTheRecordsCopyOfTheKey` |
| `volume encrypt` was refused just after `image delete` | It waits for the image's reference | `EncryptionWaitsForADeletedImage` |
| By reading: a third creation could delete the confirmed backup while its replacement could still be withdrawn | Only the writer of a replacement deletes the lower instance, after its last check | None |
| By reading: all retries went to a redirect's target | Each retry starts at the original address | None |
