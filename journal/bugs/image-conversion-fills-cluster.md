# The conversion of an image filled a cluster that had passed the check

**Found by** an independent tester (a model; part: upgrade), with `image_conversion_fills_cluster`. Three nodes that
were 76% full reached 99%, and all writes waited without bound.

**Cause.** An image's segments rotate over up to 64 chunks. A copy in the order of its blocks completed none of them
before the end of a region of 256 MiB, while the check allows 4 MiB for each object.

**Fix.** The holder copies an image in the order of its chunks, and reports the progress in a new field,
`converted_object_block_count`. A manager of an earlier release would have misread that value in the existing field.

A larger margin in the check was no option, because a storage node does not know which objects are images.

**Cost.** A converted image is stored in runs of 64 to 256 KiB, so its map is larger. The check still omits dirty data.

**Test.** `ConversionTest.ImageIsCopiedOneChunkAfterAnother` checks the order in which the holder reads. Only the tester's script,
which needs a released binary, fills the drives.
