# The health named a volume that does not exist for a lost block of an unconverted image

**Found by** reading; it was a known issue.

**Symptom.** The problem began with `volume NAME`, for the name of an image, and advised overwriting that volume's blocks.

**Cause.** The conversion stores an image as a hidden volume, and `status` reported that record like any other.

**Fix.** A hidden record with a legacy layer is reported as `image NAME`, or as `deleted image or volume NAME` once only clones keep it. The advice is to overwrite
the blocks in each clone, flatten the clones and delete the image.

**Test.** `ConversionTest.UnreadableBlockThatIsNotConvertedIsReported` checks both names, and that the advice ends the problem. It fails with the fix reverted.
`VolumeHealthTest` checks the advice for an ordinary volume. A flattening waits until the overwrite is destaged. There is no cost.
