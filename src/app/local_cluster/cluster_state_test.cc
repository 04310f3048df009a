#include "app/local_cluster/cluster_state.h"

#include <gtest/gtest.h>

#include "base/types.h"

namespace twinblk {
namespace {

std::uint64_t get_default_host_shards(std::uint64_t core_count, std::uint64_t cache_size_bytes) {
  return std::get<std::uint64_t>(
      complete_options({{"cache-size", cache_size_bytes}}, core_count)->at("host-shards"));
}

TEST(ClusterStateTest, DefaultShardCountNeedsBothCoresAndCache) {
  EXPECT_EQ(get_default_host_shards(2, 64 * kGiB), 1U);
  EXPECT_EQ(get_default_host_shards(256, 256 * kMiB), 1U);
  EXPECT_EQ(get_default_host_shards(256, 64 * kGiB), 3U);
}

TEST(ClusterStateTest, AddedNodesContinueNamesAndRacks) {
  ClusterState state{.options = *complete_options({}, 2)};
  state.nodes = list_missing_nodes(state);
  state.options = *merge_options(state.options, {{"storage-nodes", std::uint64_t{5}}});
  const std::vector<ClusterNode> added_nodes = list_missing_nodes(state);
  ASSERT_EQ(added_nodes.size(), 1U);
  EXPECT_EQ(added_nodes[0].name, "storage4");
  EXPECT_EQ(added_nodes[0].rack, "rack1");
}

TEST(ClusterStateTest, OnlyGrowthOfHostsAndStorageNodesIsMerged) {
  const ClusterOptions options = *complete_options({}, 2);
  EXPECT_TRUE(merge_options(options, options).is_ok());
  EXPECT_FALSE(merge_options(options, {{"hosts", std::uint64_t{2}}}).is_ok());
  EXPECT_FALSE(merge_options(options, {{"managers", std::uint64_t{2}}}).is_ok());
}

}  // namespace
}  // namespace twinblk
