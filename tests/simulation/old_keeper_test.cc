// Restores while the storage nodes still run a release without synced and former replicas.

#include <deque>
#include <tuple>

#include "proto/restore.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulation/restore_fixture.h"
#include "targets/target_check.h"

namespace twinblk {
namespace {

// Stands in for a stopped storage node, and polls one manager. It knows no UpdateReplicaRequest,
// and reports to a restore without a replica.
class OldKeeper {
 public:
  OldKeeper(SimulatedCluster& cluster, const std::string& name, const std::string& manager_name)
      : loop_(cluster.get_operator_loop()),
        manager_{manager_name, manager_name + ":7000"},
        network_(cluster.get_fabric(), loop_, PeerIdentity{name, "storage"}),
        client_(loop_, network_),
        server_(loop_) {
    server_.start(*network_.listen(name + ":7000"));
  }

  void start_polling() { poll_task_ = poll_continuously(); }

 private:
  Future<> poll_continuously() {
    proto::SyncMetadataRequest request;
    request.set_replica_revision(0);
    const CallOptions options{.timeout = 1s};
    while (true) {
      const auto response =
          co_await client_.call<proto::SyncMetadataResponse>(manager_, request, options);
      if (response.is_ok() && response->body.is_restoring()) {
        request.mutable_position()->set_restore_id(response->body.position().restore_id());
        proto::RestoreReportRequest report;
        *report.mutable_position() = request.position();
        std::ignore =
            co_await client_.call<proto::RestoreReportResponse>(manager_, report, options);
      } else if (response.is_ok()) {
        *request.mutable_position() = response->body.position();
        request.set_replica_revision(request.position().revision());
      }
      co_await loop_.sleep_for(1s);
    }
  }

  SimulatedEventLoop& loop_;
  Endpoint manager_;
  SimulatedNetwork network_;
  RpcClient client_;
  RpcServer server_;
  Future<> poll_task_;
};

class OldKeeperTest : public RestoreTest {
 protected:
  OldKeeperTest() {
    for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
      cluster.crash_node(*node, CrashMode::kProcessKill);
      keepers.emplace_back(cluster, node->name, "manager0");
    }
  }

  Manager& get_manager(const std::string& name) {
    return cluster.get_manager(cluster.get_node(name));
  }

  Status create_volume_on(const std::string& manager_name) {
    admin::v1::CreateVolumeRequest request;
    request.set_name(manager_name);
    request.set_size_bytes(kMiB);
    request.set_paid_iops(500);
    return get_status(
        simulator.run_until_ready(get_manager(manager_name).create_volume(request, 5s)));
  }

  // A keeper's poll then never shows the latest revision.
  Future<> add_revisions_continuously() {
    while (true) {
      std::ignore = cluster.get_metadata_server().commit({.mutations = {{"filler", "1"}}});
      co_await cluster.get_operator_loop().sleep_for(100ms);
    }
  }

  std::deque<OldKeeper> keepers;
};

TEST_F(OldKeeperTest, CommandIsNotConfirmedBeforeTheyHaveFetchedIt) {
  EXPECT_EQ(create_detached_volume("created", 5s).get_status().get_code(), ErrorCode::kTimeout);
}

TEST_F(OldKeeperTest, PollsOfAnyManagerConfirmACommand) {
  std::ranges::for_each(keepers, &OldKeeper::start_polling);
  const Future<> revisions = add_revisions_continuously();
  for (const char* name : {"manager0", "manager1"}) {
    ASSERT_OK(create_volume_on(name));
  }
}

// These keepers write no file, like those whose state directories have failed.
TEST_F(OldKeeperTest, CommandIsNotConfirmedWithoutASync) {
  std::ranges::for_each(keepers, &OldKeeper::start_polling);
  expect_at_most("old_keepers_confirm_without_sync", create_volume_on("manager0").is_ok() ? 1 : 0,
                 0, ExpectedFailure{.regression_limit = 1});
}

TEST_F(OldKeeperTest, ManagerThatIsCutOffFromTheOthersConfirmsACommand) {
  std::ranges::for_each(keepers, &OldKeeper::start_polling);
  cluster.get_fabric().set_partitioned("manager0", "manager1", true);
  ASSERT_OK(create_volume_on("manager1"));

  // The exchange through etcd ends with the command.
  const auto read_poll_revision = [this] {
    simulator.run_for(5s);
    return cluster.get_metadata_server().read_key("polled-replicas/keepers/storage0").revision;
  };
  const Revision revision = read_poll_revision();
  EXPECT_GT(revision, 0);
  EXPECT_EQ(read_poll_revision(), revision);
}

TEST_F(OldKeeperTest, RestoreRefusesNoVolumeWhileTheyWouldDiscardTheEvidence) {
  std::ranges::for_each(keepers, &OldKeeper::start_polling);
  simulator.run_for(2s);
  replace_etcd(make_empty_etcd(), {});
  admin::v1::RestoreMetadataRequest request;
  request.set_contents(backup);
  auto restore = get_manager("manager0").restore_metadata(request, 15s);
  EXPECT_THAT(std::string(simulator.run_until_ready(restore).get_status().get_message()),
              testing::HasSubstr("storage0 runs an earlier release"));

  keepers.clear();
  start_nodes(NodeType::kStorage);
  EXPECT_EQ(restore_backup()->refused_volumes_size(), 0);
}

// Only the hosts know the branch that the restore discards, and only storage3 is old.
TEST_F(OldKeeperTest, RestoreLeavesNoUnprovenMapToThem) {
  keepers.clear();
  for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
    volume->set_enabled(false);
  }
  simulator.run_for(3s);
  take_backups();
  ASSERT_OK(change_paid_iops(0, 1234));
  crash_nodes(NodeType::kHost);
  replace_etcd(etcd_snapshot, {NodeType::kManager, NodeType::kStorage});
  create_spare_volume("created");
  cluster.crash_node(cluster.get_node("storage3"), CrashMode::kProcessKill);
  keepers.emplace_back(cluster, "storage3", "manager0").start_polling();
  simulator.run_for(2s);
  start_nodes(NodeType::kHost);
  auto restore = get_manager("manager0").restore_metadata({}, 15s);
  EXPECT_THAT(std::string(simulator.run_until_ready(restore).get_status().get_message()),
              testing::HasSubstr("storage3 runs an earlier release, which would erase data"));

  keepers.clear();
  start_nodes(NodeType::kStorage);
  EXPECT_EQ(restore_backup()->refused_volumes_size(), 0);
}

}  // namespace
}  // namespace twinblk
