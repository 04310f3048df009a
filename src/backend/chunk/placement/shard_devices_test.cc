#include "backend/chunk/placement/shard_devices.h"

#include <gtest/gtest.h>

#include "backend/chunk/placement/placement_map.h"

namespace twinblk::placement {
namespace {

// One group with one in-sync replica, on a shard whose device has format_id=1.
class ShardDevicesTest : public testing::Test {
 protected:
  ShardDevicesTest() {
    map_.set_format_version(kMapFormatVersion);
    map_.set_version(1);
    map_.set_chunk_size_bytes(kMinChunkSizeBytes);
    map_.set_group_count(1);
    proto::PlacementShard& shard = *map_.add_shards();
    shard.set_version(1);
    shard.set_format_id(1);
    shard.set_high_water_mark(50);
    proto::PlacementGroup& group = *map_.add_groups();
    group.set_version(1);
    group.add_replicas()->set_state(proto::REPLICA_STATE_IN_SYNC);
  }

  void report_device(std::uint64_t format_id, std::uint64_t sequence) {
    std::vector<ShardObservation> observations(1);
    observations[0].status.emplace().set_format_id(format_id);
    observations[0].status->set_high_water_mark(sequence);
    map_.set_version(map_.version() + 1);
    update_devices(map_, observations);
  }

  proto::PlacementMap map_;
};

TEST_F(ShardDevicesTest, RepeatedEmptyDevicesDoNotGrowMap) {
  for (std::uint64_t format_id = 2; format_id < 100; ++format_id) {
    report_device(format_id, 1);
  }
  ASSERT_EQ(map_.shards(0).absent_devices_size(), 1);
  EXPECT_FALSE(is_outdated_device(map_.shards(0), 1, 50, false));
  EXPECT_TRUE(is_outdated_device(map_.shards(0), 1, 49, false));
  EXPECT_TRUE(is_outdated_device(map_.shards(0), 2, 1, false));

  report_device(1, 50);
  EXPECT_TRUE(map_.shards(0).absent_devices().empty());
  EXPECT_FALSE(has_absent_device(map_.groups(0).replicas(0)));
}

TEST_F(ShardDevicesTest, DeltaThatDropsReferencedDeviceIsRejected) {
  report_device(2, 1);
  proto::PlacementMap delta = map_;
  delta.set_version(map_.version() + 1);
  delta.mutable_shards(0)->clear_absent_devices();
  EXPECT_EQ(apply_delta(map_, delta).get_code(), ErrorCode::kCorruption);
  delta.clear_groups();
  EXPECT_EQ(apply_delta(map_, delta).get_code(), ErrorCode::kCorruption);
}

TEST_F(ShardDevicesTest, HistoryNumbersDoNotWrap) {
  report_device(1, std::uint64_t{65535} << kHistoryNumberShift);
  EXPECT_EQ(compute_new_history_start(map_.shards(0), 50).get_status().get_code(),
            ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace twinblk::placement
