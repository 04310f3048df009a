#include <gmock/gmock.h>

#include "manager/store/records.h"
#include "support/cluster/scenario_fixture.h"
#include "support/cluster/volume_records.h"

namespace twinblk {
namespace {

using testing::AllOf;
using testing::HasSubstr;

using MirrorFailureTest = NodeFaultFixture;
using OwnerFailureTest = NodeFaultFixture;
using OwnerAbsenceTest = NodeFaultFixture;
using HostRestartTest = NodeFaultFixture;
using DetachTest = ScenarioFixture;
using CacheDeviceTest = ScenarioFixture;
using BothCopiesLostTest = ScenarioFixture;
class CorruptionAndCrashTest : public ScenarioFixture,
                               public testing::WithParamInterface<std::tuple<bool, std::uint64_t>> {
};

TEST_P(MirrorFailureTest, WritesResumeWithin300MsAndBacklogRegainsTwoCopies) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  inject_fault(*mirror, GetParam());
  simulator->run_for(3s);
  expect_latencies_below(300ms, 300ms);
  EXPECT_TRUE(wait_for_volume([this](const admin::v1::Volume& state) {
    return state.has_statistics() && state.single_copy_bytes() == 0 &&
           !state.mirror_host().empty() && state.mirror_host() != mirror->name;
  }));
}

INSTANTIATE_TEST_SUITE_P(Faults, MirrorFailureTest,
                         testing::Values(NodeFault::kKill, NodeFault::kPowerLoss, NodeFault::kPause,
                                         NodeFault::kIsolation, NodeFault::kSlowDevice),
                         get_fault_name);

TEST_P(OwnerFailureTest, ForcedAttachServesWithin2Seconds) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  ASSERT_TRUE(wait_for_volume([](const auto& state) { return state.dirty_bytes() > 0; }));
  inject_fault(*owner, GetParam());
  const Duration deadline = simulator->get_elapsed_time() + 2s;
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(find_spare_host().name, 10s)));
  expect_service_by(deadline);
  ASSERT_OK(scenario->run_step("read", volume->find_attached_guest()->read_whole_volume()));
}

TEST_P(OwnerFailureTest, MirrorTakesLeaseWithin3SecondsAndDestages) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  ASSERT_TRUE(wait_for_volume([](const auto& state) { return state.dirty_bytes() > 0; }));
  inject_fault(*owner, GetParam());
  simulator->run_for(3s);
  // The mirror releases the lease as soon as it has destaged everything.
  const admin::v1::Volume takeover_state = show_volume();
  EXPECT_EQ(takeover_state.lease_holder(),
            takeover_state.fragment_count() == 0 ? "" : mirror->name);
  EXPECT_TRUE(wait_for_volume([](const admin::v1::Volume& state) {
    return state.fragment_count() == 0 || (state.has_statistics() && state.dirty_bytes() == 0);
  }));
}

INSTANTIATE_TEST_SUITE_P(Faults, OwnerFailureTest,
                         testing::Values(NodeFault::kKill, NodeFault::kPowerLoss, NodeFault::kPause,
                                         NodeFault::kIsolation),
                         get_fault_name);

TEST_P(OwnerAbsenceTest, GuestSeesOnlyDelayIfStillAttached) {
  start_scenario();
  const SessionId session_id = volume->find_attached_guest()->get_session_id();
  inject_fault(*owner, GetParam());
  simulator->run_for(8s);
  end_faults(*owner);
  expect_latencies_below(12s, 12s);
  ASSERT_NE(volume->find_attached_guest(), nullptr);
  EXPECT_EQ(volume->find_attached_guest()->get_session_id(), session_id);
}

// The old guest keeps issuing requests, and the history check judges their results.
TEST_P(OwnerAbsenceTest, FencedHostAcknowledgesNoWriteAndServesNoStaleRead) {
  options.volumes[0].hot_fraction = 1;
  start_scenario();
  inject_fault(*owner, GetParam());
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(find_spare_host().name, 10s)));
  simulator->run_for(1s);
  end_faults(*owner);
  simulator->run_for(3s);
}

INSTANTIATE_TEST_SUITE_P(Faults, OwnerAbsenceTest,
                         testing::Values(NodeFault::kPause, NodeFault::kIsolation), get_fault_name);

TEST_F(DetachTest, DoesNotCompleteWhileHostsAreCutOffFromManagers) {
  start_scenario();
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->get_fabric().set_isolated(manager->name, true);
  }
  EXPECT_FALSE(simulator->run_until_ready(volume->change_attachment("", 30s)).is_ok());
  simulator->run_for(1s);
}

TEST_P(HostRestartTest, ServesWithin2Seconds) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  inject_fault(*owner, GetParam());
  simulator->run_for(100ms);
  cluster->start_node(*owner);
  expect_service_by(simulator->get_elapsed_time() + 2s);
  EXPECT_EQ(volume->get_statistics().error_count, 0);
}

// The guest would receive kFenced, which is a violation, if the host exported the old attachment.
TEST_P(HostRestartTest, IgnoresEarlierAttachmentInLaggingManagerCache) {
  start_scenario();
  SimulatedNode& lagging_manager = cluster->get_node("manager0");
  SimulatedNode& current_manager = cluster->get_node("manager1");
  cluster->get_metadata_server().get_options().max_watch_lag = 1000s;
  cluster->set_paused(lagging_manager, true);
  ASSERT_OK(scenario->run_step("detach", volume->change_attachment("", 10s)));
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(owner->name, 10s)));
  inject_fault(*owner, GetParam());
  cluster->crash_node(current_manager, CrashMode::kProcessKill);
  cluster->set_paused(lagging_manager, false);
  cluster->start_node(*owner);
  expect_service_by(simulator->get_elapsed_time() + 2s);
  cluster->get_metadata_server().get_options() = {};
  cluster->crash_node(lagging_manager, CrashMode::kProcessKill);
}

INSTANTIATE_TEST_SUITE_P(Faults, HostRestartTest,
                         testing::Values(NodeFault::kKill, NodeFault::kPowerLoss), get_fault_name);

TEST_F(CacheDeviceTest, GuestKeepsRunningWhenOwnerDeviceFails) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  owner->devices.front()->get_options() = {
      .read_error_probability = 1, .write_error_probability = 1, .sync_error_probability = 1};
  simulator->run_for(3s);
  ASSERT_OK(scenario->run_step("read", volume->find_attached_guest()->read_whole_volume()));
  expect_latencies_below(2s, 2s);
  EXPECT_NE(simulator->run_until_ready(cluster->get_status())->health(), "ok");
  cluster->wipe_node(*owner);
}

TEST_F(CacheDeviceTest, SlowMirrorIsKeptIfThereIsNoOther) {
  options.cluster.host_count = 2;
  start_scenario();
  const std::uint64_t epoch = show_volume().epoch();
  inject_fault(*mirror, NodeFault::kSlowDevice);
  simulator->run_for(10s);
  EXPECT_EQ(show_volume().epoch(), epoch);
  EXPECT_GT(volume->get_statistics().writes.success_count, 0);
}

TEST_F(CacheDeviceTest, SlowOwnerDeviceStopsDelayingGuest) {
  start_scenario();
  inject_fault(*owner, NodeFault::kSlowDevice);
  simulator->run_for(3s);
  volume->reset_statistics();
  simulator->run_for(10s);
  expect_latencies_below(300ms, 300ms);
}

TEST_F(CacheDeviceTest, CorruptDataIsReadFromOtherCopy) {
  options.cluster.destage_delay = 30s;
  options.cluster.recent_data_bytes = 0;
  start_scenario();
  SimulatedDevice& device = *owner->devices.front();
  for (const std::uint64_t block : device.get_written_blocks()) {
    device.corrupt_bytes(block * kBlockSize + 2000);
  }
  ASSERT_OK(scenario->run_step("read", volume->find_attached_guest()->read_whole_volume()));
  simulator->run_for(3s);
  expect_latencies_below(2s, 2s);
  cluster->wipe_node(*owner);
}

// Random seeds crash no other host after a corruption. That second failure may cost availability
// while it lasts, but the corrupt copy alone must never be served as the latest data.
TEST_P(CorruptionAndCrashTest, CorruptCopyIsNotServedWhileTheOtherIsDown) {
  options.cluster.destage_delay = 30s;
  options.cluster.recent_data_bytes = 0;
  start_scenario();
  cluster->permit_data_errors();
  const auto [is_owner_corrupt, byte_offset] = GetParam();
  SimulatedNode& corrupt_host = is_owner_corrupt ? *owner : *mirror;
  inject_fault(corrupt_host, NodeFault::kPowerLoss);
  inject_fault(is_owner_corrupt ? *mirror : *owner, NodeFault::kPowerLoss);
  SimulatedDevice& device = *corrupt_host.devices.front();
  const SimulatedDevice::Snapshot intact_contents = device.take_snapshot();
  // The first blocks are the checkpoints, whose loss would only disable the device.
  for (const std::uint64_t block : device.get_written_blocks()) {
    if (block > 32 && block % 2 == 0) {
      device.corrupt_bytes(block * kBlockSize + byte_offset);
    }
  }
  cluster->start_node(corrupt_host);
  simulator->run_for(15s);
  scenario->read_surviving_data();
  const auto node = parse_record<proto::NodeRecord>(
      cluster->get_metadata_server().read_key(make_node_key(corrupt_host.name)));
  if (node->shards(0).device_generation() == 1) {
    return;
  }
  // Corrupt batch headers have lowered the high-water mark below one that a manager had received.
  // That is a loss with a crash, so the volume stays refused until the device returns intact.
  ASSERT_EQ(byte_offset, 0U);
  cluster->start_node(is_owner_corrupt ? *mirror : *owner);
  simulator->run_for(15s);
  scenario->read_surviving_data();
  EXPECT_NE(read_volume_records(*cluster).front().refusal(), "");
  inject_fault(corrupt_host, NodeFault::kPowerLoss);
  device.restore_snapshot(intact_contents);
}

// Offset 0 damages batch headers and data, and offset 2000 only data.
INSTANTIATE_TEST_SUITE_P(Copies, CorruptionAndCrashTest,
                         testing::Combine(testing::Bool(), testing::Values(0, 2000)));

TEST_F(CacheDeviceTest, FullLogDelaysWritesUntilBackendReturns) {
  options.cluster.cache_size_bytes = 4 * kMiB;
  options.volumes[0] = {.size_bytes = 8 * kMiB,
                        .max_think_time = 100ms,
                        .max_request_blocks = 32,
                        .multi_block_fraction = 1,
                        .hot_fraction = 0};
  start_scenario();
  volume->get_options().write_fraction = 1;
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    inject_fault(*node, NodeFault::kPause);
  }
  simulator->run_for(10s);
  const std::uint64_t write_count = volume->get_statistics().writes.success_count;
  simulator->run_for(2s);
  EXPECT_EQ(volume->get_statistics().writes.success_count, write_count);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    end_faults(*node);
  }
  volume->get_options().write_fraction = 0.5;
  expect_latencies_below(20s, 20s);
}

TEST_F(BothCopiesLostTest, AttachIsRefusedWithHostNamesUntilOneReturns) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  cluster->permit_data_errors();
  inject_fault(*owner, NodeFault::kPowerLoss);
  inject_fault(*mirror, NodeFault::kIsolation);
  const std::string& host = find_spare_host().name;
  const Status status = simulator->run_until_ready(volume->change_attachment(host, 30s));
  EXPECT_EQ(status.get_code(), ErrorCode::kRefused);
  EXPECT_THAT(std::string(status.get_message()),
              AllOf(HasSubstr(owner->name), HasSubstr(mirror->name)));
  EXPECT_EQ(show_volume().state(), "refused");
  EXPECT_EQ(simulator->run_until_ready(cluster->get_status())->health(), "critical");
  end_faults(*mirror);
  expect_service_by(simulator->get_elapsed_time() + 10s);
}

TEST_F(BothCopiesLostTest, VolumeStaysRefusedAfterBothDevicesAreReplaced) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  cluster->permit_data_errors();
  volume->set_enabled(false);
  simulator->run_for(100ms);
  cluster->wipe_node(*owner);
  cluster->wipe_node(*mirror);
  cluster->start_node(*owner);
  cluster->start_node(*mirror);
  volume->reset_statistics();
  volume->set_enabled(true);
  simulator->run_for(30s);
  EXPECT_EQ(volume->get_statistics().reads.success_count, 0);
  EXPECT_EQ(volume->get_statistics().writes.success_count, 0);
  EXPECT_EQ(show_volume().state(), "refused");
  is_recovery_expected = false;
}

}  // namespace
}  // namespace twinblk
