// I30: the cluster version rises only when every node is upgraded, and never falls.

#include "base/probe.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::Contains;
using testing::HasSubstr;

ScenarioOptions make_options(bool is_finalized) {
  configure_log();
  return {.cluster = {.max_shard_count = 2, .is_finalized = is_finalized},
          .volumes{2, {.max_think_time = 50ms}}};
}

class ClusterVersionTest : public testing::Test, public RestoreScenario {
 protected:
  ClusterVersionTest() : RestoreScenario(get_test_seed(), make_options(/*is_finalized=*/false)) {
    CHECK(start_volumes().is_ok());
    simulator.run_for(1s);
    take_backups();
  }

  void TearDown() override { ASSERT_OK(check_histories()); }

  void restart_node(const std::string& name, Release release) {
    SimulatedNode& node = cluster.get_node(name);
    cluster.crash_node(node, CrashMode::kProcessKill);
    node.installed_release = release;
    cluster.start_node(node);
  }

  Status finalize_upgrade(Duration timeout = 20s) {
    return call_manager(&Manager::finalize_upgrade, api::FinalizeUpgradeRequest(), timeout)
        .get_status();
  }

  Release get_release(const std::string& name) {
    return cluster.get_cluster_version(cluster.get_node(name)).get_release();
  }

  std::string get_node_state(const std::string& name) {
    const Result<api::ClusterStatus> status = simulator.run_until_ready(cluster.get_status());
    return std::ranges::find(status->nodes(), name, &api::Node::name)->state();
  }

  // Also checks that the volumes serve all their data.
  void expect_release_everywhere(Release release) {
    ASSERT_OK(verify_recovery());
    EXPECT_EQ(cluster.read_cluster_release(), release);
    for (const SimulatedNode* node : cluster.list_nodes()) {
      EXPECT_EQ(get_release(node->name), release) << node->name;
      EXPECT_TRUE(node->type == NodeType::kManager || node->label_release == release) << node->name;
    }
  }
};

TEST(NewClusterTest, StartsFinalized) {
  RestoreScenario scenario(get_test_seed(), make_options(/*is_finalized=*/true));
  ASSERT_OK(scenario.start_volumes());
  const auto status =
      scenario.call_manager(&Manager::get_upgrade_status, api::GetUpgradeStatusRequest());
  EXPECT_TRUE(status->is_finalized());
  EXPECT_EQ(status->cluster_version(), "0.2.0");
}

TEST_F(ClusterVersionTest, FinalizationLabelsEveryNodeWithoutStallingAGuest) {
  expect_release_everywhere(kPreviousRelease);
  EXPECT_THAT(simulator.run_until_ready(cluster.get_status())->warnings(),
              Contains(HasSubstr("run `twinblk upgrade finalize`")));
  VolumeWorkload& volume = *get_volumes().front();
  volume.set_enabled(true);
  volume.reset_statistics();
  volume.start_burst();
  ASSERT_OK(finalize_upgrade());
  for (const SimulatedNode* node : cluster.list_nodes()) {
    EXPECT_TRUE(node->type == NodeType::kManager || node->label_release == kCurrentRelease);
  }
  ASSERT_OK(wait_for_requests(volume));
  EXPECT_LT(volume.get_statistics().writes.max_latency, 100ms);
  ASSERT_OK(finalize_upgrade());
  expect_release_everywhere(kCurrentRelease);
}

TEST_F(ClusterVersionTest, EarlierProgramBlocksTheFinalizationUntilItIsRemoved) {
  restart_node("host3", kPreviousRelease);
  ASSERT_OK(verify_recovery());
  EXPECT_THAT(std::string(finalize_upgrade().get_message()), HasSubstr("host3 (0.1.0)"));
  cluster.crash_node(cluster.get_node("host3"), CrashMode::kPowerLoss);
  EXPECT_EQ(finalize_upgrade().get_code(), ErrorCode::kFailedPrecondition);
  cluster.start_node(cluster.get_node("host3"));
  ASSERT_OK(change_attachment(0, "host0"));
  ASSERT_OK(change_attachment(1, "host1"));
  ASSERT_OK(run_step("removal", cluster.decommission_node(cluster.get_node("host3"), 60s)));
  ASSERT_OK(finalize_upgrade());
  expect_release_everywhere(kCurrentRelease);
}

TEST_F(ClusterVersionTest, NodeThatWasDownReturnsOnlyWithTheCurrentRelease) {
  for (const char* name : {"host0", "storage0"}) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kPowerLoss);
  }
  ASSERT_OK(finalize_upgrade());
  for (const char* name : {"host0", "storage0"}) {
    restart_node(name, kPreviousRelease);
    simulator.run_for(10s);
    EXPECT_EQ(get_node_state(name), "down");
    restart_node(name, kCurrentRelease);
  }
  expect_release_everywhere(kCurrentRelease);
}

// Whichever commits first, no earlier program serves in a finalized cluster.
TEST_F(ClusterVersionTest, RollbackDuringTheFinalizationEitherBlocksItOrIsRefused) {
  Duration delay = 64ms;
  for (; cluster.read_cluster_release() == kPreviousRelease; delay = delay * 3 / 4) {
    restart_node("storage0", kPreviousRelease);
    simulator.run_for(delay);
    const Status status = finalize_upgrade();
    simulator.run_for(3s);
    EXPECT_EQ(get_node_state("storage0"), status.is_ok() ? "down" : "up") << delay.count();
    restart_node("storage0", kCurrentRelease);
    simulator.run_for(3s);
  }
  EXPECT_LT(delay, 48ms) << "no rollback has preceded the finalization";
  expect_release_everywhere(kCurrentRelease);
}

TEST_F(ClusterVersionTest, NodeWithoutAManagerTakesNoFrameOfTheNewVersion) {
  for (const SimulatedNode* manager : cluster.list_nodes(NodeType::kManager)) {
    cluster.get_fabric().set_partitioned(manager->name, "storage0", true);
  }
  ASSERT_OK(finalize_upgrade());
  const std::uint64_t wait_count = get_probe_counter("rpc.frame_waited_for_labels");
  ASSERT_OK(run_step("destage", get_volumes().front()->destage_volume(30s)));
  simulator.run_for(10s);
  EXPECT_GT(get_probe_counter("rpc.frame_waited_for_labels"), wait_count);
  EXPECT_EQ(get_release("storage0"), kPreviousRelease);
  cluster.get_fabric().heal_partitions();
  expect_release_everywhere(kCurrentRelease);
}

TEST_F(ClusterVersionTest, RestoreOfAnEarlierEtcdKeepsTheFinalization) {
  ASSERT_OK(finalize_upgrade());
  replace_etcd(etcd_snapshot, kAllTypes);
  ASSERT_TRUE(restore_backup().is_ok());
  expect_release_everywhere(kCurrentRelease);
}

TEST_F(ClusterVersionTest, LabelsAloneKeepTheFinalization) {
  std::map<std::string, std::vector<std::string>> journals;
  for (const SimulatedNode* node : cluster.list_nodes()) {
    journals[node->name] = node->journals;
  }
  ASSERT_OK(finalize_upgrade());
  for (SimulatedNode* node : cluster.list_nodes()) {
    cluster.crash_node(*node, CrashMode::kPowerLoss);
    node->journals = journals[node->name];
    if (node->type == NodeType::kStorage) {
      erase_drive_positions(*node);
    }
  }
  replace_etcd(etcd_snapshot, kAllTypes);
  simulator.run_for(5s);
  EXPECT_THAT(std::string(show_volume("volume0").get_status().get_message()),
              HasSubstr("the finalized upgrade to 0.2.0"));
  ASSERT_TRUE(restore_backup().is_ok());
  EXPECT_EQ(cluster.read_cluster_release(), kCurrentRelease);
}

// The first manager on an empty etcd takes it for a new cluster's.
TEST_F(ClusterVersionTest, RestoreIntoAnEmptyEtcdDoesNotFinalize) {
  restart_node("storage0", kPreviousRelease);
  ASSERT_OK(verify_recovery());
  replace_etcd(make_empty_etcd(), kAllTypes);
  ASSERT_TRUE(restore_backup().is_ok());
  expect_release_everywhere(kPreviousRelease);
}

TEST_F(ClusterVersionTest, UnverifiedMetadataIsNotFinalized) {
  for (SimulatedNode* node : cluster.list_nodes()) {
    cluster.crash_node(*node, CrashMode::kPowerLoss);
    std::ranges::fill(node->journals, std::string());
  }
  replace_etcd(make_empty_etcd(), kAllTypes);
  ASSERT_FALSE(restore_backup()->refused_volumes().empty());
  EXPECT_THAT(std::string(finalize_upgrade().get_message()), HasSubstr("without a proof"));
  EXPECT_EQ(cluster.read_cluster_release(), kPreviousRelease);
}

}  // namespace
}  // namespace twinblk
