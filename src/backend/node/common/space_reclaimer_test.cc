#include "backend/node/common/space_reclaimer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulator/simulated_device.h"

namespace twinblk::storage {
namespace {

using namespace std::chrono_literals;

class SpaceReclaimerTest : public testing::Test {
 protected:
  // The first four blocks hold data and are free. An operation takes a second.
  SpaceReclaimerTest() {
    write_blocks({0, 4});
    device.get_options() = {.min_latency = 1s, .max_latency = 1s};
    reclaimer.add_free_range(0, 4 * kBlockSize);
  }

  void write_blocks(BlockRange range) {
    const BufferList data{Buffer::allocate_zeroed(range.get_size_bytes())};
    ASSERT_TRUE(
        simulator.run_until_ready(device.write(range.first * kBlockSize, data, Durability::kSynced))
            .is_ok());
  }

  void claim_and_write_block(std::uint64_t block) {
    simulator.run_until_ready(reclaimer.claim_range(block * kBlockSize, kBlockSize));
    device.get_options() = {};
    write_blocks({block, 1});
    simulator.run_for(20s);
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device{loop, kMiB};
  SpaceReclaimer reclaimer{loop, device};
};

TEST_F(SpaceReclaimerTest, BlockThatIsClaimedBeforeItsDiscardIsKept) {
  claim_and_write_block(2);
  EXPECT_THAT(device.get_written_blocks(), testing::ElementsAre(2));
}

TEST_F(SpaceReclaimerTest, ClaimWaitsForDiscardInFlight) {
  simulator.run_for(700ms);
  claim_and_write_block(2);
  EXPECT_THAT(device.get_written_blocks(), testing::ElementsAre(2));
}

}  // namespace
}  // namespace twinblk::storage
