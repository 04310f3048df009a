// A power loss of all storage nodes during an overwrite that no host repeats.

#include "backend_fixture.h"
#include "targets/target_check.h"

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

// journal/bug-torn-block-on-every-replica.md
TEST_F(TornBlockTest, PowerLossOnFullFileSystemsLeavesEveryBlockReadable) {
  start_three_nodes();
  set_file_system_sizes(8 * kMiB);
  volume_->set_rate({.paid_iops = 10'000, .reports_no_space = true});
  BlockRange range = kRange;
  while (get_simulator().run_until_ready(start_write(range, 1)).is_ok()) {
    range.first += range.count;
  }
  ASSERT_GT(range.first, 0U);
  bool is_readable = true;
  for (Duration delay = 1ms; delay < 12ms && is_readable; delay += 500us) {
    write_blocks(kRange, 2);
    interrupt_overwrite(3, delay);
    is_readable = get_simulator().run_until_ready(volume_->read(kRange)).is_ok();
  }
  expect_at_most("failed_read_count", is_readable ? 0 : 1, 0,
                 ExpectedFailure{.regression_limit = 1});
}

// journal/bug-handoff-tears-every-replica.md
TEST_F(TornBlockTest, PowerLossAfterHandoffLeavesEveryBlockReadable) {
  start_three_nodes();
  bool is_readable = true;
  std::uint64_t epoch = 1;
  for (Duration delay = 1ms; delay < 30ms && is_readable; delay += 1ms) {
    ASSERT_TRUE(cluster_->wait_until_healthy());
    write_blocks(kRange, 1);
    cluster_->stop_node(get_node(0));
    Future<Status> write = start_write(kRange, 2);
    ASSERT_FALSE(completes_within(write, 50ms));
    write = {};
    volume_ = open_volume(*host_, Epoch{++epoch});
    interrupt_overwrite(3, delay);
    is_readable = get_simulator().run_until_ready(volume_->read(kRange)).is_ok();
  }
  expect_at_most("failed_read_count", is_readable ? 0 : 1, 0,
                 ExpectedFailure{.regression_limit = 1});
}

}  // namespace
}  // namespace twinblk::testing
