// I24 with I25: the exports of a host whose name passes from one machine to another.

#include <gtest/gtest.h>

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class ReplacedMachineTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    original_path_ = request_socket_path();
    ASSERT_TRUE(is_listening(original_path_));
  }

  std::string request_socket_path() {
    admin::v1::AttachVolumeRequest request;
    request.set_name(kVolumeName);
    request.set_host(owner->name);
    request.set_force(true);
    const auto response = run_operation(
        cluster->call_manager_with_retries(&Manager::attach_volume, request, kTimeout));
    EXPECT_TRUE(response.is_ok()) << response.get_status().get_message();
    return response.is_ok() ? response->nbd_uri().substr(response->nbd_uri().find('=') + 1) : "";
  }

  bool is_listening(const std::string& path) {
    return cluster->get_sockets().start_client(
        path, [](EventLoop& /*loop*/, BlockVolume& /*volume*/) { return Future<>::make_ready(); });
  }

  // Returns the socket path once `machine` serves the volume.
  std::string start_machine(SimulatedNode& machine) {
    cluster->start_node(machine);
    EXPECT_TRUE(simulator->run_until([&] { return guests[owner->name] != nullptr; }, kTimeout));
    return request_socket_path();
  }

  // The guests of both machines keep running, since only their daemons are killed.
  void verify_guests_never_alternate(SimulatedNode& replacement) {
    cluster->crash_node(*owner, CrashMode::kProcessKill);
    const std::string replacement_path = start_machine(replacement);
    ASSERT_OK(write_block(*owner, 0, 2));

    cluster->crash_node(replacement, CrashMode::kProcessKill);
    EXPECT_TRUE(is_listening(start_machine(*owner)));
    EXPECT_FALSE(is_listening(original_path_));
    EXPECT_EQ(read_block(*owner, 0), 2);
    ASSERT_OK(wait_for_full_health());

    cluster->crash_node(*owner, CrashMode::kProcessKill);
    EXPECT_TRUE(is_listening(start_machine(replacement)));
    EXPECT_FALSE(is_listening(replacement_path));
  }

  std::string original_path_;
};

TEST_F(ReplacedMachineTest, GuestOfReplacedMachineDoesNotRegainItsExport) {
  verify_guests_never_alternate(cluster->add_duplicate(*owner));
}

TEST_F(ReplacedMachineTest, GuestOfClonedMachineDoesNotRegainItsExport) {
  SimulatedNode& clone = cluster->add_duplicate(*owner);
  clone.machine_id = owner->machine_id;
  clone.journals = owner->journals;
  verify_guests_never_alternate(clone);
}

// A guest's memory can be saved to disk across a reboot.
TEST_F(ReplacedMachineTest, RebootDoesNotRestoreTheExportOfReplacedMachine) {
  SimulatedNode& replacement = cluster->add_duplicate(*owner);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  start_machine(replacement);
  ASSERT_OK(wait_for_full_health());
  cluster->crash_node(replacement, CrashMode::kPowerLoss);
  start_machine(*owner);
  EXPECT_FALSE(is_listening(original_path_));
}

TEST_F(ReplacedMachineTest, RestartRebootAndEmptyDisksKeepTheExport) {
  for (const CrashMode mode : {CrashMode::kProcessKill, CrashMode::kPowerLoss,
                               CrashMode::kPowerLoss, CrashMode::kProcessKill}) {
    cluster->crash_node(*owner, mode);
    EXPECT_EQ(start_machine(*owner), original_path_);
  }
  ASSERT_OK(wait_for_full_health());
  cluster->wipe_node(*owner);
  EXPECT_EQ(start_machine(*owner), original_path_);
}

TEST_F(ReplacedMachineTest, RejectedDuplicateEndsNoExport) {
  SimulatedNode& duplicate = cluster->add_duplicate(*owner);
  cluster->start_node(duplicate);
  ASSERT_TRUE(simulator->run_until([&] { return duplicate.is_rejected; }, kTimeout));
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  EXPECT_EQ(start_machine(*owner), original_path_);
}

}  // namespace
}  // namespace twinblk
