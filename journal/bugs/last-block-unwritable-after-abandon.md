# No write repaired the last block of a 500GB volume

Found by an independent tester (a model). The script is
`last_block_unwritable_after_abandon.py`. After `node abandon`, writes and discards that reached the end of
the volume failed with EIO.

## Cause

The last block has 2,048 bytes, so every request was partial and read the lost block for bytes beyond the
volume's end.

## Fix

A request that ends at the volume's end is padded with zeroes to the end of the block.

## Test

Both `VolumeEndTest` cases failed before the fix.
