// Restores while the storage nodes still run a release without synced and former replicas.

#include <deque>

#include "metadata/metadata_replica.h"
#include "rpc/rpc_server.h"
#include "simulation/restore_fixture.h"
#include "targets/target_check.h"

namespace twinblk {
namespace {

using OldKeeperTest = RestoreTest;

TEST_F(OldKeeperTest, CommandIsNotConfirmedBeforeTheyHaveFetchedIt) {
  // These know no UpdateReplicaRequest, and have not polled yet.
  std::deque<SimulatedNetwork> networks;
  std::deque<RpcServer> servers;
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    cluster.crash_node(*node, CrashMode::kProcessKill);
    SimulatedNetwork& network = networks.emplace_back(
        cluster.get_fabric(), cluster.get_operator_loop(), PeerIdentity{node->name, "storage"});
    servers.emplace_back(cluster.get_operator_loop()).start(*network.listen(node->name + ":7000"));
  }
  expect_at_most("old_keepers_confirm_without_sync",
                 create_detached_volume("created", 5s).is_ok() ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(OldKeeperTest, RefusalIsLiftedAfterTheyHaveRewrittenTheirJournals) {
  const std::vector<std::string> absent_names{"storage0", "storage1"};
  for (const std::string& name : absent_names) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
  }
  replace_etcd(make_empty_etcd(), {});
  ASSERT_EQ(restore_backup(absent_names)->refused_volumes_size(), 2);
  simulator.run_for(3s);
  for (const char* name : {"storage2", "storage3"}) {
    // A start rewrites the file as one frame.
    SimulatedNode& node = cluster.get_node(name);
    cluster.crash_node(node, CrashMode::kProcessKill);
    cluster.start_node(node);
    simulator.run_for(3s);
    cluster.crash_node(node, CrashMode::kProcessKill);
    std::string_view contents = node.journals[0];
    proto::JournalUpdate update;
    ASSERT_OK(take_file_frame(contents, update));
    ASSERT_TRUE(update.has_former_report());
    update.clear_former_report();
    update.clear_former_replica();
    node.journals[0].clear();
    append_file_frame(node.journals[0], update);
  }
  start_nodes(NodeType::kStorage);
  expect_at_most("old_keepers_prevent_lift", restore_backup()->refused_volumes_size(), 0,
                 ExpectedFailure{.regression_limit = 2});
}

}  // namespace
}  // namespace twinblk
