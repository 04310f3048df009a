# Successors of the image and salvage tests

The simulations are in `tests/simulation/backend/images`. Those that are not listed run unchanged on stripes.

| Old test | Successor, or why its trigger is gone |
|---|---|
| `I18CutIsExactWhileDestageOverwritesTheSourceAndGuestIsNotDelayed` | The same checks and limit, without the copy's probe. **Weaker workload:** eight times the cache and drives, because it misses 60 ms with a full dirty budget ([numbers](clones-on-stripes.md#what-went-wrong)) |
| `I18ManagerDiscardsItsCopyIfTheVolumeWasWrittenMeanwhile` | `I18CutOfDetachedVolumeIsExactIfItIsWrittenWhileTheManagerIsPaused` |
| `FullStorageImageTest`, both | Nothing is copied: `ImagesOfAnUnchangedVolumeTakeNoSpace`. No test creates an image in a full cluster |
| `ExactlyOneOfConcurrentCloningAndDeletionSucceeds` | Both may now succeed: `B10CloneThatRacesWithTheDeletionOfItsParentIsWholeOrAbsent` |
| `I18RecordAfterTheCutDoesNotStandInForOneBeforeIt` | The cut is no longer at the command's start. It requires the earlier write, a prefix of two concurrent ones, and both outcomes |
| `ImageCopyTest.HolesDoNotLengthenTheCopy`, an expected failure | `HolesDoNotLengthenTheCreationOfAnImage` |
| The other `ImageCopyTest`s, and `ImageCopyPreservesBlocksWhileItsListingIsPaced` | The copier is gone |
| `ImageLayoutTest` | `ImagePartitionTest`. No new image is permuted |
| `SalvageTest`, six with fake hosts | The same six with simulated hosts and guests. The source changes through its returning hosts |
| `TwoCallsOfOneImageCreationDoNotRestartEachOther` | Both calls now share one id, where the second replaced the first once |
| `CommandBindingTest.LateCallsOf*` | The fake hosts also commit snapshots, and release root leases before the late calls |
| `ImagesClonesAndSalvageAreRefused` | They are supported |
| `ImageOperator`'s violation for deleting an image that has a clone | That is allowed. The clone's history is still checked, and every other image is read again at the end |
| `test_images.py`: the refusal of `image delete` | The deletion succeeds |
| `test_images.py`: `allocated_bytes` falls to 0 | It now includes the drives' metadata logs, so the limit is 8 MiB above the start. The simulations require exactly 0 |
