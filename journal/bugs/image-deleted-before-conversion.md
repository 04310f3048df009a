# Deleting an image during the upgrade destroyed its clones

**Found by** an independent tester (a model; part: upgrade), with `image_delete_during_upgrade_destroys_clones`. `image
delete` just after the managers' start succeeded, and the clones' inherited blocks then failed with `EIO` for good,
while health was `ok`.

**Cause.** The command erased the record of an image that had no hidden volume yet. The converter took the missing
record for proof that nobody needed the chunks, although clones named the image. An image that the released version had
deleted had the same window.

**Fix.** Every command reads an image through `read_image`, which now waits until the conversion has committed its
snapshot. Independently, the chunks of an object without a record stay while a volume names it as its image, or any
record is unreadable. The reference of a converted image is removed only when no unconverted clone exists or can return
through a lift.

**Cost.** A converted image that is deleted during a refusal keeps its space until the refusal is lifted or abandoned.
Freed chunks cannot be recovered.

**Test.** `test_commands_wait_for_the_conversion_of_their_objects`. The window of an image that the released version
deleted has no test of its own, since no archive has one.
