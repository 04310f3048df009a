// A manager that is cut off from the nodes calls no healthy volume refused.

#include <gmock/gmock.h>

#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::AllOf;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

class ManagerVisibilityTest : public ScenarioFixture {
 protected:
  void TearDown() override {
    set_links_blocked(cluster->list_nodes(), false);
    ScenarioFixture::TearDown();
  }

  Manager& get_manager(const std::string& name = "manager0") {
    return cluster->get_manager(cluster->get_node(name));
  }

  void set_links_blocked(const std::vector<SimulatedNode*>& nodes, bool is_blocked) {
    for (const SimulatedNode* node : nodes) {
      if (node->name != "manager0") {
        cluster->get_fabric().set_link_blocked("manager0", node->name, is_blocked);
        cluster->get_fabric().set_link_blocked(node->name, "manager0", is_blocked);
      }
    }
  }

  void expect_no_false_refusal() {
    simulator->run_for(5s);
    const api::ClusterStatus status = *simulator->run_until_ready(get_manager().get_status({}, 8s));
    EXPECT_TRUE(status.has_partial_view());
    EXPECT_EQ(status.health(), "degraded");
    EXPECT_EQ(status.refused_volume_count(), 0U);
    EXPECT_THAT(status.problems(0), HasSubstr("manager manager0 cannot see"));
    EXPECT_THAT(status.problems(), Each(Not(HasSubstr("salvage"))));

    api::ShowVolumeRequest show;
    show.set_name("volume0");
    api::ListVolumesRequest list;
    list.set_include_statistics(true);
    const api::Volume shown = *simulator->run_until_ready(get_manager().show_volume(show, 10s));
    const auto listed = *simulator->run_until_ready(get_manager().list_volumes(list, 10s));
    EXPECT_TRUE(shown.has_partial_view());
    EXPECT_TRUE(listed.has_partial_view());
    for (const api::Volume& report : {shown, listed.volumes(0)}) {
      EXPECT_EQ(report.state(), "attached");
      EXPECT_THAT(report.problem(), AllOf(HasSubstr("cannot see"), Not(HasSubstr("salvage"))));
    }

    api::SalvageVolumeRequest salvage;
    salvage.set_name("volume0");
    salvage.set_target_name("copy");
    const Status refusal =
        simulator->run_until_ready(get_manager().salvage_volume(salvage, 10s)).get_status();
    EXPECT_EQ(refusal.get_code(), ErrorCode::kFailedPrecondition);
    EXPECT_THAT(std::string(refusal.get_message()), HasSubstr("cannot see"));
  }
};

TEST_F(ManagerVisibilityTest, ManagerWithoutAnyNodeSaysThatItCannotSee) {
  start_scenario();
  set_links_blocked(cluster->list_nodes(), true);
  expect_no_false_refusal();
}

TEST_F(ManagerVisibilityTest, OnlyManagerWithoutHostsSaysThatItCannotSee) {
  options.cluster.manager_count = 1;
  start_scenario();
  set_links_blocked(cluster->list_nodes(NodeType::kHost), true);
  expect_no_false_refusal();
}

TEST_F(ManagerVisibilityTest, ManagerInAMinorityPartitionSaysThatItCannotSee) {
  start_scenario();
  std::vector<SimulatedNode*> nodes = cluster->list_nodes();
  std::erase(nodes, &find_spare_host());
  std::erase(nodes, &cluster->get_node("storage0"));
  set_links_blocked(nodes, true);
  expect_no_false_refusal();
}

TEST_F(ManagerVisibilityTest, AnotherManagerShowsThatBothHostsOfAVolumeRun) {
  start_scenario();
  set_links_blocked({owner, mirror}, true);
  expect_no_false_refusal();
}

// A client repeats a command on another manager only after kUnavailable.
TEST_F(ManagerVisibilityTest, CommandsLeaveAManagerThatIsCutOffFromTheirNodes) {
  start_scenario();
  const auto get_code = [&](auto command) {
    return simulator->run_until_ready(std::move(command)).get_status().get_code();
  };
  api::CreateVolumeRequest creation;
  creation.set_name("new");
  creation.set_size_bytes(kMiB);
  creation.set_paid_iops(100);
  set_links_blocked(cluster->list_nodes(NodeType::kStorage), true);
  EXPECT_EQ(get_code(get_manager().create_volume(creation, 20s)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_code(get_manager("manager1").create_volume(creation, 20s)), ErrorCode::kOk);

  set_links_blocked(cluster->list_nodes(), false);
  set_links_blocked({owner}, true);
  api::AttachVolumeRequest attachment;
  attachment.set_name("new");
  attachment.set_host(owner->name);
  api::DestageVolumeRequest destage;
  destage.set_name("volume0");
  api::CreateSnapshotsRequest snapshot;
  snapshot.add_names("volume0@a");
  EXPECT_EQ(get_code(get_manager().attach_volume(attachment, 20s)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_code(get_manager().destage_volume(destage, 20s)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_code(get_manager().create_snapshots(snapshot, 20s)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_code(get_manager("manager1").create_snapshots(snapshot, 20s)), ErrorCode::kOk);

  // No other manager would do better for a node that is down.
  cluster->get_fabric().set_isolated(owner->name, true);
  EXPECT_EQ(get_code(get_manager().attach_volume(attachment, 20s)), ErrorCode::kFailedPrecondition);
  cluster->get_fabric().set_isolated(owner->name, false);
}

TEST_F(ManagerVisibilityTest, ManagerThatIsCutOffFromOneHostDoesNotBlameIt) {
  start_scenario();
  set_links_blocked({mirror}, true);
  simulator->run_for(5s);
  const api::ClusterStatus status = *simulator->run_until_ready(get_manager().get_status({}, 8s));
  EXPECT_TRUE(status.has_partial_view());
  EXPECT_THAT(status.problems(), Each(Not(HasSubstr("is down"))));
  api::ShowVolumeRequest show;
  show.set_name("volume0");
  EXPECT_TRUE(simulator->run_until_ready(get_manager().show_volume(show, 10s))->has_partial_view());
  EXPECT_TRUE(
      simulator->run_until_ready(get_manager().list_busiest_volumes({}, 10s))->has_partial_view());
}

TEST_F(ManagerVisibilityTest, VolumeWhoseHostsAreSilentToEveryManagerIsRefused) {
  start_scenario();
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  const api::ClusterStatus status = *simulator->run_until_ready(get_manager().get_status({}, 8s));
  EXPECT_FALSE(status.has_partial_view());
  EXPECT_EQ(status.health(), "critical");
  EXPECT_EQ(status.refused_volume_count(), 1U);
}

}  // namespace
}  // namespace twinblk
