# `image create` failed with "no progress" on a slow link

**Found by.** An independent tester (a model) of [the fix for slow syncs](slow-syncs-stall-image-copy.md). Script: `slow_link_fails_image_copy`.

**Symptom.** At 100 Mbit/s, 4 to 6 of 10 concurrent copies failed although they were advancing.

**Cause.** That fix grew a slow batch to 50 ms of the paid rate however long it took, until one outlasted the stall timeout of 15 s.

**Fix.** A batch that takes 2 s is halved, whatever the paid rate.

**Test.** `ImageCopyTest.BatchesOnSlowDevicesDoNotOutlastTheStallTimeout`.
