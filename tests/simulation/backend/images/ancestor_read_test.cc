// A read of a clone skips the ancestors that are known to lack its blocks.

#include "clone_fixture.h"

namespace twinblk {
namespace {

// The reads are far apart, so that the host neither caches nor reads ahead their blocks.
constexpr std::uint64_t kStride = 64;
constexpr BlockRange kDataRange{0, 32 * kStride};

// "clone" reads through "upper@base", "middle@base" and "source@base".
class AncestorReadTest : public CloneFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster(kDataRange);
    create_snapshot("source@base");
    attach_new_clone("middle", "source@base");
    write_blocks("middle", {20 * kStride, 1}, 2);
    write_blocks("middle", {21 * kStride, 2 * kStride}, 0);
    create_snapshot("middle@base");
    attach_new_clone("upper", "middle@base");
    write_blocks("upper", {22 * kStride, 1}, 3);
    create_snapshot("upper@base");
    attach_new_clone("clone", "upper@base", "host2");
    for (std::uint64_t index = 1; index < 10; index += 2) {
      ASSERT_EQ(read_blocks("clone", {index * kStride, 1}), 1);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(IsStorageNodeDown, AncestorReadTest, testing::Bool());

TEST_F(AncestorReadTest, EachBlockComesFromItsNearestLayer) {
  const std::uint64_t skip_count = get_probe_counter("layers.read_from_ancestor");
  EXPECT_EQ(read_blocks("clone", {30 * kStride, 1}), 1);
  EXPECT_EQ(get_probe_counter("layers.read_from_ancestor"), skip_count + 1);
  EXPECT_EQ(read_blocks("clone", {22 * kStride, 1}), 3);
  EXPECT_EQ(read_blocks("clone", {20 * kStride, 1}), 2);
  EXPECT_EQ(read_blocks("clone", {21 * kStride, 1}), 0);
  EXPECT_EQ(read_blocks("clone", {kDataRange.get_end(), 1}), 0);
}

TEST_F(AncestorReadTest, StalledReadIsNotRepeatedWhileTheChainHasItsAncestor) {
  const std::uint64_t repeat_count = get_probe_counter("layers.ancestor_read_repeated");
  cluster->set_units_reachable(cluster->get_node("host2"), false);
  Future<Result<int>> read = guests.at("clone")->read_blocks({30 * kStride, 1});
  simulator.run_for(5s);
  ASSERT_FALSE(read.is_ready());
  cluster->set_units_reachable(cluster->get_node("host2"), true);
  EXPECT_EQ(*simulator.run_until_ready(read), 1);
  EXPECT_EQ(get_probe_counter("layers.ancestor_read_repeated"), repeat_count);
}

TEST_P(AncestorReadTest, B10ReadOutlivesAnAncestorThatASkippedLayerHasDropped) {
  apply_command(&Manager::flatten_volume, "middle");
  delete_volume("source");
  simulator.run_for(120s);
  ASSERT_EQ(read_volume_records(*cluster).size(), 3);
  if (GetParam()) {
    cluster->crash_node(cluster->get_node("storage1"), CrashMode::kPowerLoss);
  }
  const std::uint64_t repeat_count = get_probe_counter("layers.ancestor_read_repeated");
  EXPECT_EQ(read_blocks("clone", {30 * kStride, 1}), 1);
  EXPECT_GT(get_probe_counter("layers.ancestor_read_repeated"), repeat_count);
  EXPECT_EQ(read_blocks("clone", {20 * kStride, 1}), 2);
  EXPECT_EQ(read_blocks("clone", {15 * kStride, 1}), 1);
}

}  // namespace
}  // namespace twinblk
