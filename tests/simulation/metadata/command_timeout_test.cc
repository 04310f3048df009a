// A command that times out names the step that has not ended.

#include <gmock/gmock.h>

#include "manager/snapshots/snapshot_records.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::HasSubstr;

class CommandTimeoutTest : public ScriptedFixture {
 protected:
  void SetUp() override { start_cluster(); }

  template <typename Request, typename Response>
  Future<Result<Response>> start_command(SimulatedCluster::AdminMethod<Request, Response> method,
                                         const Request& request) {
    return cluster->call_manager(method, request, 300ms);
  }

  Future<Result<api::CreateSnapshotsResponse>> start_snapshot() {
    api::CreateSnapshotsRequest request;
    request.add_names(fmt::format("{}@s", kVolumeName));
    return start_command(&Manager::create_snapshots, request);
  }

  void crash_storage_nodes() {
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      cluster->crash_node(*node, CrashMode::kProcessKill);
    }
  }
};

TEST_F(CommandTimeoutTest, SnapshotNamesTheMetadataReplicas) {
  crash_storage_nodes();
  EXPECT_THAT(run_operation(start_snapshot()).get_status().get_message(),
              HasSubstr("storage nodes that replicate the metadata have answered"));
}

TEST_F(CommandTimeoutTest, SnapshotNamesTheHosts) {
  auto command = start_snapshot();
  const auto is_attempt_stored = [this] {
    return !cluster->get_metadata_server()
                .read_prefix(std::string(kSnapshotRemovalKeyPrefix))
                .entries.empty();
  };
  ASSERT_TRUE(simulator->run_until(is_attempt_stored, kTimeout));
  cluster->set_paused(*owner, true);
  EXPECT_THAT(run_operation(std::move(command)).get_status().get_message(),
              HasSubstr("hosts have not committed the snapshots"));
}

TEST_F(CommandTimeoutTest, DriveCommandWaitsForTheMetadataReplicas) {
  const api::Drive drive =
      run_operation(start_command(&Manager::list_drives, api::ListDrivesRequest()))->drives(0);
  api::UpdateDriveRequest request;
  request.set_node_name(drive.node_name());
  request.set_drive_id(drive.id());
  request.set_action(api::UpdateDriveRequest::DRAIN);
  ASSERT_OK(
      get_status(run_operation(cluster->call_manager(&Manager::update_drive, request, kTimeout))));

  crash_storage_nodes();
  request.set_action(api::UpdateDriveRequest::UNDRAIN);
  // A command that needs no quorum also waits for the replicas, but for less than this timeout.
  const auto undrain_drive = [&] {
    return run_operation(cluster->call_manager(&Manager::update_drive, request, 10s)).get_status();
  };
  EXPECT_THAT(undrain_drive().get_message(), HasSubstr("a loss of etcd would undo it"));
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->start_node(*node);
  }
  ASSERT_OK(undrain_drive());
}

}  // namespace
}  // namespace twinblk
