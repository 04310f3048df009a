// Reads of a block that is bad on every in-sync replica, while former replicas are down.

#include "backend_fixture.h"
#include "base/probe.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

class RebuiltBadBlockTest : public BackendFixture {
 protected:
  // Rebuilds the group from node 0. The first `corrupt_count` nodes have a bad block 0.
  void rebuild_group(std::size_t corrupt_count) {
    start_three_nodes();
    write_blocks({0, 1}, 7);
    write_blocks({1, 1}, 8);
    for (std::size_t index = 0; index < corrupt_count; ++index) {
      corrupt_stamp(index, 7);
    }
    for (int count = 0; count < 3; ++count) {
      cluster_->add_node();
    }
    cluster_->stop_node(get_node(1));
    cluster_->stop_node(get_node(2));
    get_simulator().run_for(3s);
    ASSERT_EQ(std::ranges::count(cluster_->find_replica_nodes(kVolumeId, 0), &get_node(1)), 0);
  }
};

TEST_F(RebuiltBadBlockTest, ReadWaitsForAStoppedHolder) {
  rebuild_group(1);
  auto read = volume_->read({0, 2});
  ASSERT_FALSE(completes_within(read, 20s));
  EXPECT_EQ(read_blocks({1, 1}), Stamps{8});
  cluster_->start_node(get_node(1));
  ASSERT_TRUE(completes_within(read, 15s));
  EXPECT_TRUE(read.get_value().is_ok());
  EXPECT_EQ(read_blocks({0, 1}), Stamps{7});
}

TEST_F(RebuiltBadBlockTest, WaitingReadIsRepeatedOnlyOnceASecond) {
  rebuild_group(1);
  auto read = volume_->read({0, 1});
  ASSERT_FALSE(completes_within(read, 5s));
  const std::uint64_t initial_count = get_probe_counter("backend.read_failover");
  ASSERT_FALSE(completes_within(read, 10s));
  EXPECT_LE(get_probe_counter("backend.read_failover") - initial_count, 50U);
}

TEST_F(RebuiltBadBlockTest, ReadFailsOnceEachHolderIsRemovedOrHasABadCopy) {
  rebuild_group(2);
  auto read = volume_->read({0, 1});
  cluster_->start_node(get_node(1));
  ASSERT_FALSE(completes_within(read, 10s));
  get_node(2).record.set_is_removed(true);
  ASSERT_TRUE(completes_within(read, 15s));
  EXPECT_EQ(read.get_value().get_status().get_code(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace twinblk::testing
