// `node check-stop` passes only if the nodes can stop now.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::HasSubstr;
using testing::Not;

// Hosts and storage nodes are in rack0 to rack2 in turn, and manager0 and manager1 in the first
// two.
class StopCheckTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    options.cluster.host_count = 6;
    options.cluster.storage_count = 6;
    options.cluster.destage_delay = 3s;
    options.volumes = {{.max_think_time = 20ms}};
    start_scenario();
  }

  // Returns the blockers or the error, or nothing if the nodes can stop.
  std::string check_stop(const std::vector<std::string>& names, const std::string& rack = "") {
    api::ListStopBlockersRequest request;
    request.mutable_node_names()->Add(names.begin(), names.end());
    request.set_rack(rack);
    const auto response = simulator->run_until_ready(
        cluster->call_manager_with_retries(&Manager::list_stop_blockers, request, 10s));
    return response.is_ok() ? fmt::to_string(fmt::join(response->blockers(), "; "))
                            : std::string(response.get_status().get_message());
  }

  void wait_until_stoppable(const std::vector<std::string>& names, const std::string& rack = "") {
    const Duration deadline = simulator->get_elapsed_time() + Scenario::kProgressTimeout;
    while (!check_stop(names, rack).empty() && simulator->get_elapsed_time() < deadline) {
      simulator->run_for(100ms);
    }
    ASSERT_LT(simulator->get_elapsed_time(), deadline) << check_stop(names, rack);
  }

  void stop_node(const std::string& name) {
    cluster->crash_node(cluster->get_node(name), CrashMode::kPowerLoss);
  }
};

TEST_F(StopCheckTest, EachRackThatPassesCanLosePower) {
  for (const std::string rack : {"rack1", "rack2"}) {
    wait_until_stoppable({}, rack);
    for (SimulatedNode* node : cluster->list_nodes()) {
      if (node->rack == rack) {
        stop_node(node->name);
      }
    }
    EXPECT_THAT(check_stop({}, "rack0"), HasSubstr("roots in fewer than two racks"));
    ASSERT_OK(scenario->wait_for_requests(*volume));
    ASSERT_OK(scenario->run_step("destage", volume->destage_volume(30s)));
    volume->set_enabled(true);
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->start_node(*node);
    }
  }
}

TEST_F(StopCheckTest, UnrelatedHostThatIsDownBlocksNothing) {
  stop_node("host3");
  EXPECT_EQ(simulator->run_until_ready(cluster->get_status())->health(), "degraded");
  for (const std::string& name : {owner->name, mirror->name, std::string("storage0")}) {
    EXPECT_EQ(check_stop({name}), "") << name;
  }
}

TEST_F(StopCheckTest, BothHostsOfALogCannotStopTogether) {
  EXPECT_THAT(check_stop({owner->name, mirror->name}), HasSubstr("no verified copy"));
}

TEST_F(StopCheckTest, SilentOwnerBlocksItsMirrorAtOnce) {
  EXPECT_EQ(check_stop({mirror->name}), "");
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->set_units_reachable(*host, false);
    cluster->set_paused(*host, host != mirror);
  }
  EXPECT_THAT(check_stop({mirror->name}), HasSubstr("no verified copy"));
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->set_units_reachable(*host, true);
  }
}

TEST_F(StopCheckTest, GuestNeedsAnotherMirror) {
  EXPECT_THAT(check_stop({"host1", "host2", "host4", "host5"}), HasSubstr("left to mirror"));
}

TEST_F(StopCheckTest, RestartedStorageNodeCountsOnlyOnceItHasCaughtUp) {
  stop_node("storage0");
  stop_node("storage3");
  ASSERT_OK(scenario->run_step("destage", volume->destage_volume(30s)));
  EXPECT_THAT(check_stop({"storage1"}), HasSubstr("drives of storage0, storage3 are down"));
  // They answer, but cannot fetch what they have missed.
  for (const char* name : {"storage0", "storage3"}) {
    for (const SimulatedNode* peer : cluster->list_nodes(NodeType::kStorage)) {
      cluster->get_fabric().set_partitioned(name, peer->name, true);
    }
    cluster->start_node(cluster->get_node(name));
  }
  simulator->run_for(3s);
  EXPECT_THAT(check_stop({"storage1"}), HasSubstr("would not stay readable"));
  cluster->get_fabric().heal_partitions();
  wait_until_stoppable({"storage1"});
}

TEST_F(StopCheckTest, MetadataReplicasKeepAWriteQuorum) {
  EXPECT_THAT(check_stop({"storage0", "storage3"}), Not(HasSubstr("write quorum")));
  EXPECT_THAT(check_stop({"storage0", "storage3", "storage1", "storage2"}),
              HasSubstr("write quorum"));
}

TEST_F(StopCheckTest, LastRunningManagerCannotStop) {
  EXPECT_EQ(check_stop({"manager0"}), "");
  EXPECT_THAT(check_stop({"manager0", "manager1"}), HasSubstr("no other manager"));
  stop_node("manager1");
  EXPECT_THAT(check_stop({"manager0"}), HasSubstr("no other manager"));
}

TEST_F(StopCheckTest, CachedRecordsGiveNoSuccess) {
  cluster->get_metadata_server().set_available(false);
  EXPECT_NE(check_stop({"host3"}), "");
}

TEST_F(StopCheckTest, UnknownNodeOrRackIsAnError) {
  EXPECT_THAT(check_stop({"host9"}), HasSubstr("no node named host9"));
  EXPECT_THAT(check_stop({}, "rack9"), HasSubstr("no node is in rack rack9"));
  EXPECT_THAT(check_stop({}), HasSubstr("name at least one node"));
}

}  // namespace
}  // namespace twinblk
