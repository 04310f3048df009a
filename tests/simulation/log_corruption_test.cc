// I9: corruption or a rollback of both copies is not taken for a torn tail.

#include <gmock/gmock.h>

#include <algorithm>

#include "simulation/scripted_fixture.h"

namespace twinblk {
namespace {

class LogCorruptionTest : public ScriptedFixture {
 protected:
  static constexpr int kMarkedValue = 0xa5;
  enum class Page : std::uint8_t { kData, kBatchHeader };

  void restart_both_hosts() {
    for (SimulatedNode* host : {owner, mirror}) {
      cluster->crash_node(*host, CrashMode::kProcessKill);
      cluster->start_node(*host);
    }
  }

  // Changes a page of the one-block record with kMarkedValue on both copies.
  void corrupt_marked_record(Page page) {
    for (const SimulatedNode* host : {owner, mirror}) {
      SimulatedDevice& device = *host->devices.front();
      const std::vector<std::uint64_t> blocks = device.get_written_blocks();
      const auto block = std::ranges::find_if(blocks, [&](std::uint64_t index) {
        const Buffer bytes = device.get_contents(index * kBlockSize, kBlockSize);
        return std::ranges::count(bytes.get_bytes(), std::byte{kMarkedValue}) == kBlockSize;
      });
      ASSERT_NE(block, blocks.end());
      device.corrupt_bytes((*block - (page == Page::kBatchHeader ? 1 : 0)) * kBlockSize + 50);
    }
  }

  ErrorCode get_read_error(std::uint64_t block) {
    return run_operation(get_guest(*owner).read_block(block)).get_status().get_code();
  }
};

TEST_F(LogCorruptionTest, CorruptLastRecordFailsItsReadsUntilItIsOverwritten) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  simulator->run_for(300ms);
  corrupt_marked_record(Page::kData);
  restart_both_hosts();
  ASSERT_EQ(get_read_error(0), ErrorCode::kCorruption);
  EXPECT_FALSE(run_operation(cluster->wait_for_health("ok", 3s)).is_ok());
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
}

TEST_F(LogCorruptionTest, CorruptMiddleRecordKeepsLaterWrites) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  ASSERT_OK(write_block(*owner, 1, 1));
  simulator->run_for(300ms);
  corrupt_marked_record(Page::kData);
  restart_both_hosts();
  EXPECT_EQ(read_block(*owner, 1), 1);
  EXPECT_EQ(get_read_error(0), ErrorCode::kCorruption);
}

TEST_F(LogCorruptionTest, CorruptBatchHeaderRefusesVolumeAfterEveryRestart) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  simulator->run_for(300ms);
  corrupt_marked_record(Page::kBatchHeader);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart_both_hosts();
    ASSERT_EQ(get_read_error(0), ErrorCode::kRefused);
  }
  EXPECT_THAT(read_record().refusal(), testing::HasSubstr("committed_sequence=1"));
}

TEST_F(LogCorruptionTest, GapBeforeMoreThanUncommittedLimitRefusesVolume) {
  options.cache_size_bytes = 2 * kGiB;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({1, 1536}, 1)));
  corrupt_marked_record(Page::kBatchHeader);
  restart_both_hosts();
  EXPECT_EQ(get_read_error(1), ErrorCode::kRefused);
}

TEST_F(LogCorruptionTest, JointRollbackDoesNotReplaceDataOfDestageCommand) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  const auto owner_snapshot = owner->devices.front()->take_snapshot();
  const auto mirror_snapshot = mirror->devices.front()->take_snapshot();
  ASSERT_OK(write_block(*owner, 0, 2));
  ASSERT_OK(run_operation(destage_volume()));
  for (SimulatedNode* host : {owner, mirror}) {
    cluster->crash_node(*host, CrashMode::kPowerLoss);
    host->devices.front()->restore_snapshot(host == owner ? owner_snapshot : mirror_snapshot);
    cluster->start_node(*host);
  }
  const Result<int> value = run_operation(get_guest(*owner).read_block(0));
  EXPECT_TRUE(value.is_ok() ? *value == 2 : value.get_status().get_code() == ErrorCode::kRefused);
  simulator->run_for(5s);
  EXPECT_EQ(read_backend_block(0), 2);
}

}  // namespace
}  // namespace twinblk
