// A power loss of all storage nodes during an overwrite that no host repeats.

#include "backend_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

class TornBlockTest : public BackendFixture {
 protected:
  static constexpr BlockRange kRange{0, 8 * kChunkBlockCount};

  void interrupt_overwrite(std::uint64_t stamp, Duration delay) {
    for (std::size_t index = 0; index < 3; ++index) {
      get_device(index).get_options().sync_latency = 2ms;
    }
    Future<Status> write = start_write(kRange, stamp);
    get_simulator().run_for(delay);
    write = {};
    for (TestStorageNode& node : cluster_->get_nodes()) {
      cluster_->stop_node(node, CrashMode::kPowerLoss);
      cluster_->start_node(node);
    }
    get_simulator().run_for(2s);
  }

  // Writes kRange, allocates the journals, and lets another program take every free block.
  void exhaust_file_systems() {
    write_blocks(kRange, 1);
    for (std::uint64_t count = 0; count < 2 * get_layout().journal_half_bytes / kBlockSize;
         ++count) {
      write_blocks({kRange.count + count, 1}, 1);
    }
    get_simulator().run_for(130s);  // The scrub requests a checkpoint.
    set_file_system_sizes(0);
  }

  // Interrupts one overwrite at each step of its progress, on the first `node_count` nodes.
  void interrupt_overwrites(std::size_t node_count) {
    std::uint64_t stamp = 0;
    for (Duration delay = 1ms; delay < 12ms; delay += 500us) {
      for (std::size_t index = node_count; index < 3; ++index) {
        cluster_->stop_node(get_node(index));
      }
      write_blocks(kRange, ++stamp);
      interrupt_overwrite(++stamp, delay);
      ASSERT_THAT(read_blocks(kRange),
                  ::testing::AllOf(::testing::SizeIs(kRange.count),
                                   ::testing::Each(::testing::AnyOf(stamp - 1, stamp))));
    }
  }
};

TEST_F(TornBlockTest, PowerLossDuringOverwriteLeavesEveryBlockOldOrNew) {
  start_three_nodes();
  interrupt_overwrites(3);
}

TEST_F(TornBlockTest, PowerLossOfTwoRemainingReplicasLeavesEveryBlockOldOrNew) {
  start_three_nodes();
  interrupt_overwrites(2);
}

TEST_F(TornBlockTest, PowerLossOnFullFileSystemsLeavesEveryBlockReadable) {
  start_three_nodes();
  set_file_system_sizes(8 * kMiB);
  volume_->set_rate({.paid_iops = 10'000, .reports_no_space = true});
  BlockRange range = kRange;
  while (get_simulator().run_until_ready(start_write(range, 1)).is_ok()) {
    range.first += range.count;
  }
  ASSERT_GT(range.first, 0U);
  for (Duration delay = 1ms; delay < 12ms; delay += 500us) {
    write_blocks(kRange, 2);
    interrupt_overwrite(3, delay);
    ASSERT_TRUE(get_simulator().run_until_ready(volume_->read(kRange)).is_ok());
  }
}

TEST_F(TornBlockTest, OverwriteDoesNotWaitForSpaceForItsBuffer) {
  start_three_nodes();
  exhaust_file_systems();
  Future<Status> write = start_write(kRange, 2);
  ASSERT_TRUE(completes_within(write, 1s));
  interrupt_overwrite(3, 0s);
  for (std::size_t index = 0; index < 3; ++index) {
    for (std::uint64_t first = 0; first < kRange.count; first += kChunkBlockCount) {
      EXPECT_EQ(read_replica(index, {first, kChunkBlockCount}), Stamps(kChunkBlockCount, 2));
    }
  }
}

// journal/bugs/full-file-systems-tear-every-replica.md
TEST_F(TornBlockTest, PowerLossWithoutAnyFreeBlockLeavesEveryBlockReadable) {
  start_three_nodes();
  exhaust_file_systems();
  bool is_readable = true;
  for (Duration delay = 1ms; delay < 12ms && is_readable; delay += 250us) {
    write_blocks(kRange, 2);
    interrupt_overwrite(3, delay);
    is_readable = get_simulator().run_until_ready(volume_->read(kRange)).is_ok();
  }
  expect_at_most("failed_read_count", is_readable ? 0 : 1, 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(TornBlockTest, HandoffAddsNoCopiesOfCompletedBatches) {
  start_three_nodes();
  write_blocks(kRange, 1);
  write_blocks({kRange.count, 1}, 1);
  restart_all_nodes();
  ASSERT_TRUE(cluster_->wait_until_healthy());
  const auto count_written_bytes = [this] {
    std::uint64_t size_bytes = 0;
    for (std::size_t index = 0; index < 3; ++index) {
      size_bytes += get_device(index).get_counters().written_bytes;
    }
    return size_bytes;
  };
  const std::uint64_t initial_bytes = count_written_bytes();
  volume_ = open_volume(*host_, Epoch{2});
  write_blocks(kRange, 2);
  EXPECT_EQ((count_written_bytes() - initial_bytes) / kRange.get_size_bytes(), 4U);
}

TEST_F(TornBlockTest, PowerLossAfterHandoffLeavesEveryBlockReadable) {
  start_three_nodes();
  std::uint64_t epoch = 1;
  for (Duration delay = 1ms; delay < 30ms; delay += 1ms) {
    ASSERT_TRUE(cluster_->wait_until_healthy());
    write_blocks(kRange, 1);
    cluster_->stop_node(get_node(0));
    Future<Status> write = start_write(kRange, 2);
    ASSERT_FALSE(completes_within(write, 50ms));
    write = {};
    volume_ = open_volume(*host_, Epoch{++epoch});
    interrupt_overwrite(3, delay);
    ASSERT_TRUE(get_simulator().run_until_ready(volume_->read(kRange)).is_ok());
  }
}

}  // namespace
}  // namespace twinblk::testing
