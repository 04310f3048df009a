#include "manager/store/replica_nodes.h"

#include <gmock/gmock.h>

namespace twinblk {
namespace {

TEST(ReplicaNodeQuorumTest, WriteQuorumsIntersectAndOutlastOneOfThreeRacks) {
  for (const std::string racks :
       {"ab", "aab", "abab", "abbba", "abca", "abcabc", "aaabc", "bcaaaa", "abcdabcd"}) {
    std::vector<unsigned> write_masks;
    for (unsigned mask = 0; mask < 1U << racks.size(); ++mask) {
      ReplicaNodeQuorum quorum;
      std::set<char> failed_racks;
      for (std::size_t index = 0; index < racks.size(); ++index) {
        quorum.add_replica_node(std::to_string(index), racks.substr(index, 1));
      }
      for (std::size_t index = 0; index < racks.size(); ++index) {
        if ((mask >> index & 1) != 0) {
          quorum.count_replica_node(std::to_string(index));
        } else {
          failed_racks.insert(racks[index]);
        }
      }
      const bool may_stop = failed_racks.size() > 1 || (racks.find('c') == std::string::npos &&
                                                        failed_racks.contains(racks.back()));
      ASSERT_TRUE(quorum.is_write_quorum() || (may_stop && !quorum.is_restore_quorum()));
      if (quorum.is_write_quorum()) {
        write_masks.push_back(mask);
        for (const unsigned other_mask : write_masks) {
          ASSERT_NE(mask & other_mask, 0U) << racks;
        }
      }
    }
  }
}

TEST(ReplicaNodesTest, ReplicaNodesAreBoundedAndCoverTheSmallRacks) {
  std::vector<proto::NodeRecord> nodes(100);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].set_name("storage" + std::to_string(index));
    nodes[index].set_role(proto::NODE_ROLE_STORAGE);
    nodes[index].set_rack(index < 97 ? "large" : nodes[index].name());
  }
  nodes[97].set_is_removed(true);
  const std::set<std::string> replica_nodes = select_replica_nodes(nodes);
  EXPECT_EQ(replica_nodes.size(), kMaxReplicaNodeCount);
  EXPECT_THAT(replica_nodes, testing::IsSupersetOf({"storage98", "storage99"}));
  EXPECT_FALSE(replica_nodes.contains("storage97"));
}

}  // namespace
}  // namespace twinblk
