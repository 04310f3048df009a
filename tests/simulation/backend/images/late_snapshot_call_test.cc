// I26: a paused manager executes a bound call again after a conflicting command.

#include "clone_fixture.h"
#include "manager/binding_request.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

class LateSnapshotCallTest : public CloneFixture {
 protected:
  void SetUp() override {
    start_cluster();
    creation.add_names("source@s");
  }

  template <typename Request, typename Response>
  void bind_and_run(SimulatedCluster::AdminMethod<Request, Response> method, Request& request) {
    *request.mutable_binding() =
        *run_command(&Manager::bind_command, make_binding_request(request));
    ASSERT_OK(get_status(run_command(method, request)));
  }

  void expect_late_creation_to_fail() {
    EXPECT_EQ(run_command(&Manager::create_snapshots, creation).get_status().get_code(),
              ErrorCode::kFenced);
    EXPECT_EQ(run_command(&Manager::list_snapshots, api::ListSnapshotsRequest())->snapshots_size(),
              0);
    bind_and_run(&Manager::create_snapshots, creation);
  }

  api::CreateSnapshotsRequest creation;
};

TEST_F(LateSnapshotCallTest, CreationOfAnExistingSnapshotDoesNotUndoItsDeletion) {
  create_snapshot("source@s");
  bind_and_run(&Manager::create_snapshots, creation);
  apply_command(&Manager::delete_snapshot, "source@s");
  expect_late_creation_to_fail();
}

TEST_F(LateSnapshotCallTest, CreationFailsAfterManyOtherDeletions) {
  bind_and_run(&Manager::create_snapshots, creation);
  apply_command(&Manager::delete_snapshot, "source@s");
  for (int index = 0; index < 20; ++index) {
    create_snapshot(fmt::format("source@other{}", index));
    apply_command(&Manager::delete_snapshot, fmt::format("source@other{}", index));
  }
  expect_late_creation_to_fail();
}

TEST_F(LateSnapshotCallTest, CreationDoesNotActOnAnOlderVolumeThatHasTakenTheName) {
  auto older = make_request<api::CreateVolumeRequest>("older");
  older.set_size_bytes(kMiB);
  older.set_paid_iops(1000);
  ASSERT_OK(get_status(run_command(&Manager::create_volume, older)));
  bind_and_run(&Manager::create_snapshots, creation);
  delete_volume("source");
  auto rename = make_request<api::RenameVolumeRequest>("older");
  rename.set_new_name("source");
  ASSERT_OK(get_status(run_command(&Manager::rename_volume, rename)));
  expect_late_creation_to_fail();
}

TEST_F(LateSnapshotCallTest, AttachOfAnExistingExportDoesNotUndoItsDetach) {
  create_snapshot("source@s");
  auto attach = make_request<api::AttachSnapshotRequest>("source@s");
  attach.set_host("host1");
  ASSERT_OK(get_status(run_command(&Manager::attach_snapshot, attach)));
  bind_and_run(&Manager::attach_snapshot, attach);
  auto detach = make_request<api::DetachSnapshotRequest>("source@s");
  detach.set_host("host1");
  bind_and_run(&Manager::detach_snapshot, detach);

  EXPECT_EQ(run_command(&Manager::attach_snapshot, attach).get_status().get_code(),
            ErrorCode::kFenced);
  EXPECT_TRUE(cluster->get_metadata_server().read_prefix("snapshot_exports/").entries.empty());
  bind_and_run(&Manager::attach_snapshot, attach);
}

}  // namespace
}  // namespace twinblk
