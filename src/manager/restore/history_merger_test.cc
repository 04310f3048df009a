#include "manager/restore/history_merger.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

TEST(HistoryMergerTest, LiftRestoresAMissingChunkPlacementAndReplacesNone) {
  const PlanValues former{{"placement/map", "former"}};
  const RestoreReports reports;
  PlanValues values;
  merge_histories({former, reports}, values);
  EXPECT_EQ(values.at("placement/map"), "former");

  values = {{"placement/map", "current"}};
  merge_histories({former, reports}, values);
  EXPECT_EQ(values.at("placement/map"), "current");
}

}  // namespace
}  // namespace twinblk
