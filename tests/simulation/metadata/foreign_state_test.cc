// I25: a state directory or device counts only in its own cluster. I21: only confirmed evidence
// declares a rollback.

#include "support/faults/foreign_state.h"

#include <gmock/gmock.h>

#include "manager/store/metadata_history.h"
#include "manager/store/records.h"
#include "metadata/replica/metadata_replica.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using Generation = proto::GenerationRecord;
using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

class ForeignStateTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    start_scenario();
    foreign = create_foreign_state(*cluster);
  }

  // Restarts the node with `state`, and returns what it had.
  ShardState exchange_state(SimulatedNode& node, const ShardState& state) {
    cluster->crash_node(node, CrashMode::kPowerLoss);
    ShardState previous{node.devices[0]->take_snapshot(), node.journals[0]};
    node.devices[0]->restore_snapshot(state.device);
    node.journals[0] = state.journal;
    node.label_cluster_id = state.label_cluster_id;
    cluster->start_node(node);
    return previous;
  }

  ShardState install_foreign_journal(SimulatedNode& node) {
    return exchange_state(node, {.journal = foreign.get_shard_state(node.type).journal});
  }

  KeyValue read_key(const std::string& key) { return cluster->get_metadata_server().read_key(key); }
  Generation read_generation() { return *parse_record<Generation>(read_key(kGenerationKey)); }

  void expect_node_refused(const SimulatedNode& node, const std::string& cause) {
    const Result<api::ClusterStatus> status = simulator->run_until_ready(cluster->get_status());
    ASSERT_OK(status.get_status());
    EXPECT_FALSE(status->is_restore_needed());
    EXPECT_THAT(status->warnings(),
                Contains(AllOf(HasSubstr(node.name + " is refused"), HasSubstr(cause))));
  }

  Result<api::RestoreMetadataResponse> restore_metadata(
      const api::RestoreMetadataRequest& request) {
    return simulator->run_until_ready(
        cluster->call_manager_with_retries(&Manager::restore_metadata, request, 30s));
  }

  void empty_etcd() {
    for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->crash_node(*manager, CrashMode::kProcessKill);
    }
    simulator->run_for(3s);
    cluster->get_metadata_server().replace_contents({.revision = 1});
    for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->start_node(*manager);
    }
  }

  ForeignState foreign;
};

TEST_F(ForeignStateTest, NodesWithForeignStateDirectoriesAreRefusedAndKeepThem) {
  std::map<SimulatedNode*, ShardState> own_states;
  for (SimulatedNode* node : {&find_spare_host(), mirror, &cluster->get_node("storage1")}) {
    own_states[node] = install_foreign_journal(*node);
  }
  simulator->run_for(5s);
  EXPECT_EQ(read_generation().state(), Generation::STATE_ACTIVE);
  for (const auto& [node, state] : own_states) {
    expect_node_refused(*node, "its state directory belongs to cluster_id=");
    EXPECT_EQ(node->journals[0], foreign.get_shard_state(node->type).journal);
  }
  for (const char* name : {"host1", "host2", "host3", "storage1"}) {
    if (SimulatedNode* node = &cluster->get_node(name); own_states.contains(node)) {
      exchange_state(*node, own_states[node]);
    }
  }
}

TEST_F(ForeignStateTest, ForeignDrivesAndCacheDevicesWithoutAClusterIdAreNotRegistered) {
  for (SimulatedNode* node : {&find_spare_host(), &cluster->get_node("storage1")}) {
    const Revision revision = read_key(make_node_key(node->name)).revision;
    ShardState state = foreign.get_shard_state(node->type);
    state.journal.clear();
    const ShardState own_state = exchange_state(*node, state);
    simulator->run_for(5s);
    expect_node_refused(*node, state.label_cluster_id != 0 ? "its device belongs to cluster_id="
                                                           : "belongs to another cluster");
    EXPECT_EQ(read_key(make_node_key(node->name)).revision, revision);
    exchange_state(*node, own_state);
  }
}

TEST_F(ForeignStateTest, RestoreTakesNothingFromAForeignNode) {
  const std::uint64_t cluster_id = read_generation().cluster_id();
  SimulatedNode& node = cluster->get_node("storage1");
  const ShardState own_state = install_foreign_journal(node);
  empty_etcd();
  api::RestoreMetadataRequest request;
  request.add_lost_nodes(node.name);
  request.set_accept_metadata_loss(true);
  const Result<api::RestoreMetadataResponse> response = restore_metadata(request);
  ASSERT_OK(response.get_status());
  EXPECT_THAT(response->refused_volumes(), testing::IsEmpty());
  EXPECT_EQ(read_generation().cluster_id(), cluster_id);
  simulator->run_for(3s);
  expect_node_refused(node, "state directory");
  EXPECT_EQ(node.journals[0], foreign.storage.journal);
  exchange_state(node, {.device = own_state.device});
}

TEST_F(ForeignStateTest, OneForeignNodeDoesNotStopAClusterWithoutAPlacementMap) {
  is_recovery_expected = false;
  for (SimulatedNode* node : cluster->list_nodes()) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
  }
  empty_etcd();
  install_foreign_journal(find_spare_host());
  simulator->run_for(5s);
  EXPECT_EQ(read_generation().state(), Generation::STATE_ACTIVE);
  expect_node_refused(find_spare_host(), "state directory");
}

// Version 0.1.0 left this record, and its restore then waited for a replica of the other cluster.
TEST_F(ForeignStateTest, RestoreEndsARollbackThatWasDeclaredForAForeignNode) {
  Generation generation = read_generation();
  const std::uint64_t cluster_id = generation.cluster_id();
  generation.set_state(Generation::STATE_ROLLED_BACK);
  generation.mutable_witness()->set_cluster_id(cluster_id + 2);
  generation.mutable_witness()->set_latest_revision(11);
  generation.set_witness_name("host3");
  Transaction transaction;
  add_conditional_write(transaction, kGenerationKey, generation);
  ASSERT_OK(get_status(cluster->get_metadata_server().commit(transaction)));
  simulator->run_for(2s);

  ASSERT_OK(get_status(restore_metadata({})));
  EXPECT_EQ(read_generation().cluster_id(), cluster_id);
}

TEST_F(ForeignStateTest, BackendReadsContinueWhileARestoreWaitsForARefusedNode) {
  // A new owner has nothing cached, so its reads reach the storage nodes.
  volume->set_enabled(false);
  ASSERT_OK(scenario->run_step("destage", volume->destage_volume(30s)));
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(mirror->name, 30s)));
  SimulatedNode& node = cluster->add_node(NodeType::kHost, "rack0");
  simulator->run_for(3s);
  install_foreign_journal(node);
  const Status refusal = get_status(simulator->run_until_ready(
      cluster->call_manager(&Manager::restore_metadata, api::RestoreMetadataRequest(), 10s)));
  EXPECT_THAT(std::string(refusal.get_message()), HasSubstr("including " + node.name));
  ASSERT_EQ(read_generation().state(), Generation::STATE_RESTORING);
  ASSERT_OK(scenario->run_step("read", volume->find_attached_guest()->read_whole_volume()));

  exchange_state(node, {});
  ASSERT_OK(get_status(restore_metadata({})));
}

TEST_F(ForeignStateTest, StaleReadsDeclareNoRollback) {
  SimulatedMetadataServer& server = cluster->get_metadata_server();
  for (int round = 0; round < 10; ++round) {
    // After an outage, each manager compares etcd with the revision that it has seen.
    server.set_available(false);
    simulator->run_for(7s);
    server.get_options().stale_read_probability = round % 2 == 0 ? 1 : 0.5;
    server.set_available(true);
    simulator->run_for(2s);
    server.get_options().stale_read_probability = 0;
    simulator->run_for(1s);
    ASSERT_EQ(read_generation().state(), Generation::STATE_ACTIVE) << "round=" << round;
  }
}

TEST_F(ForeignStateTest, ManagersListEveryVolumeAlthoughTheirWatchesDropRevisions) {
  cluster->get_metadata_server().get_options().dropped_revision_probability = 0.5;
  constexpr int kCreatedCount = 12;
  for (int index = 0; index < kCreatedCount; ++index) {
    api::CreateVolumeRequest request;
    request.set_name(fmt::format("spare{}", index));
    request.set_size_bytes(kMiB);
    request.set_paid_iops(100);
    ASSERT_OK(get_status(simulator->run_until_ready(
        cluster->call_manager_with_retries(&Manager::create_volume, request, 30s))));
  }
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    const auto list = simulator->run_until_ready(
        cluster->get_manager(*manager).list_volumes(api::ListVolumesRequest(), 30s));
    ASSERT_OK(list.get_status());
    EXPECT_EQ(list->volumes_size(), kCreatedCount + 1) << manager->name;
  }
  cluster->get_metadata_server().get_options().dropped_revision_probability = 0;
}

}  // namespace
}  // namespace twinblk
