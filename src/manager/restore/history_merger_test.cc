#include "manager/restore/history_merger.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

PlanValues make_values(std::uint64_t map_id) {
  proto::PlacementMap map;
  map.set_map_id(map_id);
  PlanValues values;
  store_map(values, map, /*generation=*/1);
  return values;
}

TEST(HistoryMergerTest, MapThatWasCreatedAfterTheRefusalStaysWhileItHasAVolume) {
  const PlanValues former = make_values(1);
  PlanValues values = make_values(2);
  proto::VolumeRecord volume;
  volume.set_id(7);
  store_record(values, make_volume_key(volume.id()), volume);
  const RestoreReports reports;
  EXPECT_FALSE(merge_histories({former, reports}, values));
  EXPECT_EQ(read_map(values).map_id(), 2);

  values.erase(make_volume_key(volume.id()));
  EXPECT_TRUE(merge_histories({former, reports}, values));
  EXPECT_EQ(read_map(values).map_id(), 1);
}

}  // namespace
}  // namespace twinblk
