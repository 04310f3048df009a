// I21: a node can prove a rollback of etcd, but cannot invent one.

#include "metadata/replica/metadata_replica.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

class RollbackClaimTest : public RestoreTest {
 protected:
  // The node must be stopped.
  static void edit_positions(SimulatedNode& node,
                             absl::FunctionRef<void(proto::MetadataPosition&)> edit_position) {
    const std::string journal = std::exchange(node.journals[0], {});
    std::string_view contents = journal;
    for (proto::JournalUpdate update; take_file_frame(contents, update).is_ok();) {
      edit_position(*update.mutable_position());
      append_file_frame(node.journals[0], update);
    }
  }

  void start_without_proofs(const std::string& name) {
    edit_positions(cluster.get_node(name), [](proto::MetadataPosition& position) {
      position.clear_proof();
      position.clear_latest_proof();
    });
    cluster.start_node(cluster.get_node(name));
    simulator.run_for(3s);
  }

  void expect_only_node_refused(const std::string& name) {
    ASSERT_OK(get_status(show_volume("volume0")));
    EXPECT_THAT(simulator.run_until_ready(cluster.get_status())->warnings(),
                testing::Contains(testing::HasSubstr(name + " is refused: it claims")));
  }
};

TEST_F(RollbackClaimTest, OneHostWithAnInventedRevisionDoesNotStopCommands) {
  SimulatedNode& host = cluster.get_node("host3");
  cluster.crash_node(host, CrashMode::kProcessKill);
  edit_positions(host, [](auto& position) { position.set_latest_revision(1'000'000); });
  cluster.start_node(host);
  simulator.run_for(3s);

  expect_only_node_refused("host3");
  ASSERT_OK(change_attachment(0, "host2"));
  EXPECT_THAT(restore_backup()->refused_volumes(), testing::IsEmpty());
  ASSERT_OK(verify_data());
}

TEST_F(RollbackClaimTest, ProofWithAnInvalidSignatureCountsForNothing) {
  SimulatedNode& node = cluster.get_node("storage1");
  cluster.crash_node(node, CrashMode::kProcessKill);
  edit_positions(node, [](proto::MetadataPosition& position) {
    position.set_latest_revision(1'000'000);
    position.mutable_proof()->set_position(position.SerializeAsString());
  });
  cluster.start_node(node);
  simulator.run_for(3s);

  expect_only_node_refused("storage1");
  ASSERT_OK(get_status(create_detached_volume("created")));
}

TEST_F(RollbackClaimTest, OneWitnessWithAProofSuffices) {
  ASSERT_NO_FATAL_FAILURE(roll_back_etcd_and_overtake_lost_revisions());
  cluster.start_node(cluster.get_node("host2"));
  simulator.run_for(3s);
  expect_rollback_reported();
}

TEST_F(RollbackClaimTest, JournalsOfAnEarlierReleaseNeedTwoWitnesses) {
  ASSERT_NO_FATAL_FAILURE(roll_back_etcd_and_overtake_lost_revisions());
  start_without_proofs("host2");
  expect_only_node_refused("host2");
  start_without_proofs("storage0");
  expect_rollback_reported();
}

TEST_F(RollbackClaimTest, NodesOfAClusterThatStartedFromABackupAreNoWitnesses) {
  take_backups();
  const std::vector<SimulatedNode*> original_nodes = cluster.list_nodes();
  std::vector<std::string> lost_nodes;
  for (const SimulatedNode* node : original_nodes) {
    if (node->type != NodeType::kManager) {
      lost_nodes.push_back(node->name);
    }
  }
  crash_nodes(NodeType::kHost);
  crash_nodes(NodeType::kStorage);
  const KeyValueList original_etcd = cluster.get_metadata_server().read_prefix("");
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  cluster.add_node(NodeType::kStorage, "rack0");
  simulator.run_for(3s);
  ASSERT_OK(get_status(restore_backup(lost_nodes)));
  simulator.run_for(3s);

  replace_etcd(original_etcd, {NodeType::kManager});
  for (const std::string& name : lost_nodes) {
    cluster.start_node(cluster.get_node(name));
  }
  simulator.run_for(10s);
  const auto status = simulator.run_until_ready(cluster.get_status());
  EXPECT_FALSE(status->is_restore_needed());
  EXPECT_THAT(status->warnings(),
              testing::Contains(testing::HasSubstr("storage4 is refused: its state directory")));
  ASSERT_OK(get_status(create_detached_volume("created")));
}

}  // namespace
}  // namespace twinblk
