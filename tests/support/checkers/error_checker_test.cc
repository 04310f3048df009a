#include "support/checkers/error_checker.h"

#include <gtest/gtest.h>

#include "support/cluster/scenario.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class ErrorCheckerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(scenario.start_volumes().is_ok()); }

  void pause_host(const std::string& name, bool is_paused, Duration duration) {
    cluster.set_paused(cluster.get_node(name), is_paused);
    scenario.get_simulator().run_for(duration);
  }

  Scenario scenario{1, {.volumes = {WorkloadOptions{}}}};
  SimulatedCluster& cluster = scenario.get_cluster();
  ErrorChecker checker{cluster};
  Status refusal{ErrorCode::kRefused, "volume volume0 is refused because it has no copy"};
};

TEST_F(ErrorCheckerTest, RefusalNeedsFaultsOfTwoHosts) {
  pause_host("host0", true, 10s);
  EXPECT_FALSE(checker.is_permitted(refusal));
  pause_host("host1", true, 200ms);
  EXPECT_TRUE(checker.is_permitted(refusal));
  EXPECT_FALSE(checker.is_permitted({ErrorCode::kCorruption, "checksum"}));
}

TEST_F(ErrorCheckerTest, RefusalNeedsLongAndRecentOutage) {
  pause_host("host0", true, 0s);
  pause_host("host1", true, 6s);
  EXPECT_FALSE(checker.is_permitted(refusal));
  pause_host("host0", false, 2s);
  EXPECT_TRUE(checker.is_permitted(refusal));
  pause_host("host1", false, 5s);
  EXPECT_FALSE(checker.is_permitted(refusal));
}

TEST_F(ErrorCheckerTest, PartitionOfARegisteredDuplicateIsAFaultOfItsPeer) {
  SimulatedNode& duplicate = cluster.add_duplicate(cluster.get_node("host0"));
  cluster.start_node(duplicate);
  pause_host("host0", true, 10s);
  ASSERT_TRUE(cluster.is_displaced(cluster.get_node("host0")));
  EXPECT_FALSE(checker.is_permitted(refusal));
  cluster.get_fabric().set_partitioned(duplicate.name, "host1", true);
  scenario.get_simulator().run_for(200ms);
  EXPECT_TRUE(checker.is_permitted(refusal));
}

TEST_F(ErrorCheckerTest, UnannouncedGroupLossIsAViolation) {
  VolumeWorkload& volume = *scenario.get_volumes()[0];
  scenario.get_simulator().run_for(3s);
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    cluster.wipe_node(*node);
    cluster.start_node(*node);
  }
  // Until then, guests wait for the drives.
  scenario.get_simulator().run_for(3s);
  admin::v1::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  for (const SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    request.add_node_names(node->name);
  }
  const auto abandonment = cluster.call_manager(&Manager::abandon_storage, request, 10s);
  const Future<Status> attach = volume.change_attachment("host3", 10s);
  scenario.get_simulator().run_for(15s);
  EXPECT_EQ(cluster.get_violation().get_code(), ErrorCode::kRefused);
}

}  // namespace
}  // namespace twinblk
