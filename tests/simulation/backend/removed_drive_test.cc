// A drive that was absent during an operator's command returns.

#include "simulation/backend/images/clone_fixture.h"

namespace twinblk {
namespace {

using Request = admin::v1::UpdateDriveRequest;

class RemovedDriveTest : public CloneFixture {
 protected:
  void SetUp() override {
    start_cluster();
    restart_node([this](SimulatedNode& node) { cluster->add_drive(node); });
    unplug_drive();
  }

  void TearDown() override { EXPECT_EQ(read_blocks("source", {0, 256}), 1); }

  void restart_node(absl::FunctionRef<void(SimulatedNode&)> change_devices) {
    SimulatedNode& node = cluster->get_node("storage1");
    cluster->crash_node(node, CrashMode::kProcessKill);
    change_devices(node);
    cluster->start_node(node);
    simulator.run_for(30s);
  }

  void unplug_drive() {
    restart_node([this](SimulatedNode& node) {
      device = std::move(node.devices.back());
      node.devices.pop_back();
      --node.added_drive_count;
    });
    drive_id = fmt::format("{:016x}", read_drive_id(device->take_snapshot()));
  }

  // Returns the drive's state after the restart.
  std::string reinsert_drive() {
    restart_node([this](SimulatedNode& node) {
      node.devices.push_back(std::move(device));
      ++node.added_drive_count;
    });
    const auto drives =
        run_command(&Manager::list_drives, admin::v1::ListDrivesRequest())->drives();
    const auto drive = std::ranges::find(drives, drive_id, &admin::v1::Drive::id);
    if (drive == drives.end()) {
      return "unlisted";
    }
    EXPECT_TRUE(drive->state() == "up" || drive->group_count() == 0);
    return drive->state();
  }

  void update_drive(Request::Action action) {
    Request request;
    request.set_node_name("storage1");
    request.set_drive_id(drive_id);
    request.set_action(action);
    ASSERT_OK(get_status(run_command(&Manager::update_drive, request)));
    simulator.run_for(10s);
  }

  std::unique_ptr<SimulatedDevice> device;
  std::string drive_id;
};

TEST_F(RemovedDriveTest, DriveThatWasAbsentDuringItsRemovalStaysUnused) {
  update_drive(Request::REMOVE);
  update_drive(Request::DRAIN);
  EXPECT_EQ(reinsert_drive(), "removed");
  unplug_drive();
  EXPECT_EQ(reinsert_drive(), "removed");
  update_drive(Request::UNDRAIN);
  unplug_drive();
  EXPECT_EQ(reinsert_drive(), "up");
}

TEST_F(RemovedDriveTest, DriveThatWasAbsentDuringItsDrainStaysUnusedUntilItsUndrain) {
  update_drive(Request::DRAIN);
  EXPECT_EQ(reinsert_drive(), "draining");
  unplug_drive();
  update_drive(Request::UNDRAIN);
  EXPECT_EQ(reinsert_drive(), "up");
}

}  // namespace
}  // namespace twinblk
