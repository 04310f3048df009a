# `key rotate` fails while a deleted volume with a lost map has a clone (open)

**Found by** reading.

**Cause.** The deleted volume's root still holds keys, and a volume whose map is lost commits nothing. The error advised a salvage of the deleted name.

**Changed.** The error names the way out: once the clones are flattened, the managers remove the volume, and the rotation succeeds.

**Rejected on paper.** Skipping the volume leaves its keys under the old master key, and the salvage of a clone that has lost its root needs them. A commit of keys alone would change the root while the
map's load reads it, and would have to pass the changes that wait for the map in the holder's queue. No fix was coded.

**Test.** `KeyRotationCoversADeletedVolumeWithALostMapAndAClone` is the expected failure, and asserts the way out.
