#include "manager/store/replica_keepers.h"

#include <gmock/gmock.h>

namespace twinblk {
namespace {

TEST(KeeperQuorumTest, WriteQuorumsIntersectAndOutlastOneOfThreeRacks) {
  for (const std::string racks :
       {"ab", "aab", "abab", "abbba", "abca", "abcabc", "aaabc", "bcaaaa", "abcdabcd"}) {
    std::vector<unsigned> write_masks;
    for (unsigned mask = 0; mask < 1U << racks.size(); ++mask) {
      KeeperQuorum quorum;
      std::set<char> failed_racks;
      for (std::size_t index = 0; index < racks.size(); ++index) {
        quorum.add_keeper(std::to_string(index), racks.substr(index, 1));
      }
      for (std::size_t index = 0; index < racks.size(); ++index) {
        if ((mask >> index & 1) != 0) {
          quorum.count_keeper(std::to_string(index));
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

TEST(ReplicaKeepersTest, KeepersAreBoundedAndCoverTheSmallRacks) {
  std::vector<proto::NodeRecord> nodes(100);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].set_name("storage" + std::to_string(index));
    nodes[index].set_role(proto::NODE_ROLE_STORAGE);
    nodes[index].set_rack(index < 97 ? "large" : nodes[index].name());
  }
  nodes[97].set_is_removed(true);
  const std::set<std::string> keepers = select_replica_keepers(nodes);
  EXPECT_EQ(keepers.size(), kMaxReplicaKeeperCount);
  EXPECT_THAT(keepers, testing::IsSupersetOf({"storage98", "storage99"}));
  EXPECT_FALSE(keepers.contains("storage97"));
}

}  // namespace
}  // namespace twinblk
