// A power loss of all storage nodes during an overwrite that no host repeats.

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

class TornBlockTest : public BackendFixture {
 protected:
  // Interrupts one overwrite at each step of its progress, on the first `node_count` nodes.
  void interrupt_overwrites(std::size_t node_count) {
    constexpr BlockRange kRange{0, 8 * kChunkBlockCount};
    std::uint64_t stamp = 0;
    for (Duration delay = 1ms; delay < 12ms; delay += 500us) {
      for (std::size_t index = node_count; index < 3; ++index) {
        cluster_->stop_node(get_node(index));
      }
      write_blocks(kRange, ++stamp);
      for (std::size_t index = 0; index < node_count; ++index) {
        get_device(index).get_options().sync_latency = 2ms;
      }
      Future<Status> write = start_write(kRange, ++stamp);
      get_simulator().run_for(delay);
      write = {};
      for (TestStorageNode& node : cluster_->get_nodes()) {
        cluster_->stop_node(node, CrashMode::kPowerLoss);
        cluster_->start_node(node);
      }
      get_simulator().run_for(2s);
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

}  // namespace
}  // namespace twinblk::testing
