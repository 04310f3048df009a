# A dropped record zeroed a whole image

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`dropped_record_zeroes_image.py`. `image create` succeeded with no data, and a migration failed. No release
had this bug.

## Cause

A dropped record has an empty range, whose last block wrapped around in the interval map. The same mistake had
been repaired in one caller only.

## Fix

The interval map ignores empty ranges, and a migration accepts the header.

## Test

`DroppedTailTest.ImageHasEveryAcknowledgedWrite` and `VolumeMigrates`.

The script no longer reaches a dropped record, since [its tail now gets a second copy](two-racks-one-loss-refuses.md).
