// What a refusal from an old backup, or its lift, still gets wrong; see docs/known-issues.md.

#include "journal_loss_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

class RefusalLimitsTest : public JournalLossFixture {
 protected:
  void set_revoked(const std::string& name, bool is_revoked) {
    auto request = make_request<api::UpdateRevocationRequest>(name);
    request.set_is_revoked(is_revoked);
    require_success(run_command(&Manager::update_revocation, request).get_status());
  }
};

TEST_F(RefusalLimitsTest, LiftKeepsAReinstatement) {
  start_cluster();
  set_revoked("alice", true);
  take_backup();
  set_revoked("alice", false);
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  expect_at_most(
      "revoked_name_count",
      run_command(&Manager::list_revocations, api::ListRevocationsRequest())->names_size(), 0,
      ExpectedFailure{.regression_limit = 1});
}

TEST_F(RefusalLimitsTest, LiftKeepsTheDrainOfADrive) {
  options.stripes.drives_per_shard = 2;
  start_cluster();
  take_backup();
  const api::Drive drive = run_command(&Manager::list_drives, api::ListDrivesRequest())->drives(0);
  api::UpdateDriveRequest drain;
  drain.set_node_name(drive.node_name());
  drain.set_drive_id(drive.id());
  drain.set_action(api::UpdateDriveRequest::DRAIN);
  ASSERT_OK(get_status(run_command(&Manager::update_drive, drain)));
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  const auto drives = run_command(&Manager::list_drives, api::ListDrivesRequest());
  expect_at_least(
      "draining_drive_count",
      static_cast<double>(std::ranges::count(drives->drives(), "draining", &api::Drive::state)), 1,
      ExpectedFailure{.regression_limit = 0});
}

TEST_F(RefusalLimitsTest, EndedExportOfADeletedVolumeIsNotServedAgain) {
  start_cluster();
  create_volume("other");
  create_snapshot("source@s");
  auto attach = make_request<api::AttachSnapshotRequest>("source@s");
  attach.set_host("host1");
  ASSERT_OK(get_status(run_command(&Manager::attach_snapshot, attach)));
  // The clone keeps the snapshot after the end of the export.
  attach_new_clone("clone", "source@s");
  delete_volume("source");
  take_backup();
  auto detach = make_request<api::DetachSnapshotRequest>("source@s");
  detach.set_host("host1");
  ASSERT_OK(get_status(run_command(&Manager::detach_snapshot, detach)));
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  expect_at_most("served_export_count", guests["source@s"] != nullptr ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  EXPECT_EQ(guests["source@s"], nullptr);
}

TEST_F(RefusalLimitsTest, SalvagedCopyHasTheUnwrittenEndOfAGrownVolume) {
  start_cluster();
  take_backup();
  auto update = make_request<api::UpdateVolumeRequest>("source");
  update.set_size_bytes(64 * kMiB);
  ASSERT_OK(get_status(run_command(&Manager::update_volume, update)));
  write_blocks("source", {32 * kMiB / kBlockSize - 1, 1}, 2);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  auto salvage = make_request<api::SalvageVolumeRequest>("source");
  salvage.set_target_name("copy");
  const Result<api::Volume> copy = run_command(&Manager::salvage_volume, salvage);
  ASSERT_OK(get_status(copy));
  expect_at_least("size_mib", static_cast<double>(copy->size_bytes()) / kMiB, 64,
                  ExpectedFailure{.regression_limit = 32});
}

}  // namespace
}  // namespace twinblk
