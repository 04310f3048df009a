#include "manager/restore/merge_rules.h"

#include <gtest/gtest.h>

#include "backend/conversion/freeze_record.h"
#include "manager/conversion/conversion_keys.h"
#include "manager/placement/table_store.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/volume_deletion.h"

namespace twinblk {
namespace {

TEST(MergeRulesTest, RulesUseTheNamesOfTheKeys) {
  for (const std::string_view key : std::initializer_list<std::string_view>{
           kSnapshotKeyPrefix, kSnapshotRemovalKeyPrefix, kSnapshotExportKeyPrefix,
           kEndedExportKeyPrefix, kScheduleKeyPrefix, conversion::kChunkPlacementKey,
           conversion::kFreezeRecordKey}) {
    EXPECT_EQ(find_merge_rule(key), MergeRule::kMerged) << key;
  }
  for (const std::string_view key : std::initializer_list<std::string_view>{
           kReleasedImageKeyPrefix, kPendingTombstoneKeyPrefix, kPendingImageKeyPrefix,
           kAbandonedObjectsKey, kRefusalKeyPrefix}) {
    EXPECT_EQ(find_merge_rule(key), MergeRule::kUnion) << key;
  }
  EXPECT_EQ(find_merge_rule(kRemovalFenceKeyPrefix), MergeRule::kCurrent);
  EXPECT_EQ(find_merge_rule(stripe::kTableHeaderKey), MergeRule::kCurrent);
  EXPECT_EQ(find_merge_rule("unknown/key"), std::nullopt);
}

}  // namespace
}  // namespace twinblk
