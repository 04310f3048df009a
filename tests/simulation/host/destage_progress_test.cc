// Every block reaches the backend in bounded time, and a commit holds a prefix of the writes.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class DestageProgressTest : public ScriptedFixture {
 protected:
  static constexpr std::uint64_t kDiscardedBlockCount = 2000;

  // The backend holds 1 in the discarded range, and cannot be reached.
  void start_with_dirty_discard() {
    options.cache_size_bytes = 512 * kMiB;
    options.storage_size_bytes = kLargeDriveBytes;
    start_cluster();
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, kDiscardedBlockCount}, 1)));
    ASSERT_OK(run_operation(destage_volume()));
    cluster->set_units_reachable(*owner, false);
    // This round blocks the planning of later ones.
    ASSERT_OK(write_block(*owner, kDiscardedBlockCount, 1));
    ASSERT_FALSE(run_operation(destage_volume(), 500ms).is_ok());
    ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, kDiscardedBlockCount})));
  }

  // Requests a cut, writes 2 to every other discarded block, and lets destage reach the cut.
  void destage_with_writes_after_cut() {
    Future<Status> destage = destage_volume();
    simulator->run_for(500ms);
    for (std::uint64_t block = 0; block < kDiscardedBlockCount; block += 2) {
      ASSERT_OK(write_block(*owner, block, 2));
    }
    cluster->set_units_reachable(*owner, true);
    ASSERT_OK(run_operation(std::move(destage)));
  }

  // B3: the root holds the discard and a prefix of the later writes. Returns its length.
  std::uint64_t count_committed_writes() {
    std::uint64_t write_count = 0;
    for (std::uint64_t block = 0; block < kDiscardedBlockCount; ++block) {
      if (const int value = read_backend_block(block); value != 0) {
        EXPECT_EQ(value, 2) << "block=" << block;
        EXPECT_EQ(block, 2 * write_count++);
      }
    }
    return write_count;
  }

  void expect_prefix_and_then_all_writes() {
    count_committed_writes();
    EXPECT_EQ(read_block(*owner, 0), 2);
    ASSERT_OK(run_operation(destage_volume()));
    EXPECT_EQ(count_committed_writes(), kDiscardedBlockCount / 2);
  }
};

TEST_F(DestageProgressTest, FrequentlyWrittenBlockReachesBackendWithinOneSecond) {
  constexpr int kWritesPerSecond = 50;
  options.destage_delay = 200ms;
  options.cache_size_bytes = 64 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  for (int value = 1; value <= 5 * kWritesPerSecond; ++value) {
    ASSERT_OK(write_block(*owner, 0, value));
    simulator->run_for(Duration(1s) / kWritesPerSecond);
    ASSERT_GE(read_backend_block(0), value - kWritesPerSecond);
  }
}

TEST_F(DestageProgressTest, DiscardBeforeCutIsCommittedWithAPrefixOfLaterWrites) {
  ASSERT_NO_FATAL_FAILURE(start_with_dirty_discard());
  ASSERT_NO_FATAL_FAILURE(destage_with_writes_after_cut());
  expect_prefix_and_then_all_writes();
}

TEST_F(DestageProgressTest, RecoveredDiscardIsCommittedWithAPrefixOfLaterWrites) {
  ASSERT_NO_FATAL_FAILURE(start_with_dirty_discard());
  // These records fill the next lease's first round, which waits for the backend.
  for (std::uint64_t index = 1; index <= 200; ++index) {
    ASSERT_OK(write_block(*owner, kDiscardedBlockCount + index, 1));
  }
  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, kDiscardedBlockCount})));
  cluster->set_units_reachable(*mirror, false);
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  cluster->start_node(*owner);
  ASSERT_EQ(read_block(*owner, 0), 0);
  ASSERT_NO_FATAL_FAILURE(destage_with_writes_after_cut());
  expect_prefix_and_then_all_writes();
}

}  // namespace
}  // namespace twinblk
