# A lift destroyed what the conversion had made

**Found by** an independent tester (a model; part: upgrade), with `lift_converts_new_image_again` and
`lift_discards_converted_roots`. After a refusal from the backup before the upgrade, the lift made a later image
unreadable, gave converted volumes second roots, and left an image that could not be cloned.

**Cause.** The conversion runs during a refusal. The lift kept its freeze record, whose `end_object_id` covers new
images, and stored unconverted records over converted ones. The search for an existing root ran only in an unverified
generation.

**Fix.** The former freeze record wins, and a new image is marked `is_snapshot`. The converter searches for a root after
any restore, and confirms the history before it creates one. The lift keeps the volume of an image that only one history
has adopted, and makes the image pending again, so that returning clones get their references. The adoption accepts an
existing volume.

The first version still failed the second script: the repeated adoption added the snapshot again, which the holder of a
hidden volume refuses.

**Cost.** In a cluster that has had a restore, the adoption of each object reads every root group. Images and roots that
the bugs have already replaced are not repaired.

**Test.** `test_lift_keeps_the_roots_that_the_conversion_made_during_the_refusal`,
`test_lift_of_a_backup_from_before_the_upgrade_keeps_a_later_image` and `LiftedRecordsTest`.
