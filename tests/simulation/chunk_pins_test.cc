#include "support/cluster/chunk_pins.h"

static const bool kIsPinned = twinblk::pin_to_chunks({
    "CloneMigrationTest.DestinationPrefetchesImageBlocksThatGuestReads",
    "DeletedCloneRestoreTest.RepeatedRestoreDoesNotCompleteADeletedImage",
    "DroppedTailTest.ImageHasEveryAcknowledgedWrite",
    "ManagerVisibilityTest.AnotherManagerShowsThatBothHostsOfAVolumeRun",
    "ManagerVisibilityTest.ManagerInAMinorityPartitionSaysThatItCannotSee",
    "ManagerVisibilityTest.ManagerWithoutAnyNodeSaysThatItCannotSee",
    "ManagerVisibilityTest.OnlyManagerWithoutHostsSaysThatItCannotSee",
    "RandomRestoreTest.LiftKeepsTheDataAndTheCommandsOfBothHistories",
    "RandomRestoreTest.RepeatedRefusalsAreLiftedInAnyOrder",
    "RestoreFaultTest.CommandsThatWereConfirmedDirectlyBeforeTheLossSurvive",
    "RestoreFaultTest.ImageFromARolledBackEtcdIsNotWrittenIntoALaterVolume",
    "RestoreTest.ImageAndCloneFromAfterTheBackupKeepTheirData",
    "RestoreTest.VolumeWithWritesBeyondItsNewestRecordIsRefusedAndCanBeSalvaged",
    "UnlistedCloneRestoreTest.CloneIsNotLiftedIfTheDeletionOfItsImageWasLost",
    "UnlistedCloneRestoreTest.CloneOfAnImageThatWasDeletedMeanwhileIsRefused",
    "UnlistedCloneRestoreTest.SalvageListsTheBlocksOfADeletedImage",
});
