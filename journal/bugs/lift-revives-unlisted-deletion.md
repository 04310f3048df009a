# A lift brought back a volume whose deletion had succeeded

A lead of an independent tester (a model), reproduced in the simulator. A refusing restore did not list a volume, `volume delete`
succeeded with "No volume is named ...", and the lift brought the volume back.

## Cause

Absence from unproven records was taken for a proof.

## Fix

While a refusal is open, the deletion of an unlisted volume or image fails, unless it repeats a deletion or every refused volume was deleted.
Deleting the volume at the lift instead would have destroyed data after the answer that nothing was there. The second exception ends the
errors if the former state is lost for good. Such a deletion is recorded, and a lift returns the
object as `NAME-ID`, as for [a reused name](lift-undoes-command-on-reused-name.md).

## Test

`UnprovenRestoreTest.DeletionOfAnUnlistedVolumeFailsUnlessItIsARepetition`. `UnlistedNameStaysDeletedOnceNoVolumeIsRefused` failed without the record.
