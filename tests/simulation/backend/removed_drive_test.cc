// A drive that was absent during its removal returns.

#include "simulation/backend/images/clone_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

using RemovedDriveTest = CloneFixture;

TEST_F(RemovedDriveTest, DriveThatWasAbsentDuringItsRemovalStaysUnused) {
  start_cluster();
  SimulatedNode& node = cluster->get_node("storage1");
  const auto restart_node = [&](absl::FunctionRef<void()> change_devices) {
    cluster->crash_node(node, CrashMode::kProcessKill);
    change_devices();
    cluster->start_node(node);
    simulator.run_for(30s);
  };
  restart_node([&] { cluster->add_drive(node); });
  std::unique_ptr<SimulatedDevice> device;
  restart_node([&] {
    device = std::move(node.devices.back());
    node.devices.pop_back();
    --node.added_drive_count;
  });
  admin::v1::UpdateDriveRequest removal;
  removal.set_node_name(node.name);
  removal.set_drive_id(fmt::format("{:016x}", read_drive_id(device->take_snapshot())));
  removal.set_action(admin::v1::UpdateDriveRequest::REMOVE);
  ASSERT_OK(get_status(run_command(&Manager::update_drive, removal)));
  simulator.run_for(10s);
  restart_node([&] {
    node.devices.push_back(std::move(device));
    ++node.added_drive_count;
  });

  const auto drives = run_command(&Manager::list_drives, admin::v1::ListDrivesRequest())->drives();
  const auto used_count = std::ranges::count_if(drives, [&](const admin::v1::Drive& drive) {
    return drive.id() == removal.drive_id() && drive.state() == "up";
  });
  expect_at_most("used_drive_count", static_cast<double>(used_count), 0,
                 ExpectedFailure{.regression_limit = 1});
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
}

}  // namespace
}  // namespace twinblk
