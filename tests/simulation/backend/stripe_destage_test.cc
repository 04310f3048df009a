// The host's side of the stripe backend: commits, anchors and admission.

#include <gmock/gmock.h>

#include "backend/attachment/host_backend.h"
#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::HasSubstr;

class StripeDestageTest : public ScriptedFixture {
 protected:
  using Snapshots = std::map<SimulatedNode*, SimulatedDevice::Snapshot>;

  admin::v1::VolumeCheck check_volume() {
    admin::v1::CheckVolumeRequest request;
    request.set_name(kVolumeName);
    return *run_operation(
        cluster->call_manager_with_retries(&Manager::check_volume, request, kTimeout));
  }

  void write_range(BlockRange range, int value) {
    for (std::uint64_t first = range.first; first < range.get_end(); first += 64) {
      ASSERT_OK(run_operation(get_guest(*owner).write_blocks(range.intersect({first, 64}), value)));
    }
  }

  static Snapshots take_snapshots(const std::vector<SimulatedNode*>& nodes) {
    Snapshots snapshots;
    for (SimulatedNode* node : nodes) {
      snapshots.emplace(node, node->devices.front()->take_snapshot());
    }
    return snapshots;
  }

  void restart_from(const Snapshots& snapshots) {
    for (SimulatedNode* node : cluster->list_nodes()) {
      if (snapshots.contains(node)) {
        cluster->crash_node(*node, CrashMode::kPowerLoss);
        node->devices.front()->restore_snapshot(snapshots.at(node));
      }
    }
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->start_node(*node);
    }
  }

  void detach_and_release() {
    ASSERT_OK(run_operation(detach_volume()));
    ASSERT_TRUE(
        simulator->run_until([&] { return read_record().lease().host().empty(); }, kTimeout));
  }
};

TEST_F(StripeDestageTest, DirtyDataIsCommittedWithinTheDelayAndNotBefore) {
  options.destage_delay = 10s;
  start_cluster();
  ASSERT_OK(write_block(*owner, 1, 1));
  simulator->run_for(9s);
  ASSERT_OK(write_block(*owner, 2, 2));
  EXPECT_EQ(check_volume().destaged_sequence(), 0);
  simulator->run_for(1500ms);
  EXPECT_EQ(check_volume().destaged_sequence(), 2);
  EXPECT_EQ(query_trim_sequence(*mirror), 2);
}

// B3. The backlog needs several commits, and later records overwrite each block of the first ones.
TEST_F(StripeDestageTest, RootIsTheVolumeAsOfItsDestagedSequence) {
  constexpr std::uint64_t kBlockCount = 7;
  constexpr std::uint64_t kWriteCount = 155;
  start_cluster();
  set_backend_reachable(*owner, false);
  for (std::uint64_t sequence = 1; sequence <= kWriteCount; ++sequence) {
    ASSERT_OK(write_block(*owner, sequence % kBlockCount, static_cast<int>(sequence)));
  }
  const std::uint64_t commit_count = get_probe_counter("host.span_committed");
  set_backend_reachable(*owner, true);
  ASSERT_TRUE(simulator->run_until(
      [&] { return get_probe_counter("host.span_committed") >= commit_count + 2; }, kTimeout));
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->crash_node(*host, CrashMode::kPowerLoss);
  }

  const proto::VolumeRecord record = read_record();
  const auto backend = connect_to_backend(
      cluster->get_operator_loop(),
      std::make_shared<SimulatedNetwork>(cluster->get_fabric(), cluster->get_operator_loop(),
                                         PeerIdentity{"reader", "manager"}),
      cluster->get_manager_endpoints());
  const auto volume = backend->open_stripe_volume(VolumeId{record.id()}, Epoch{record.epoch() + 1},
                                                  record.root_group_id(), {record.paid_iops()});
  const Result<RootState> root = run_operation(volume->acquire_root({}, {}));
  ASSERT_OK(root.get_status());
  const std::uint64_t destaged = to_integer(root->destaged_sequence);
  ASSERT_GT(destaged, kBlockCount);
  ASSERT_LT(destaged, kWriteCount - kBlockCount);
  for (std::uint64_t sequence = destaged - kBlockCount + 1; sequence <= destaged; ++sequence) {
    const auto extents = run_operation(volume->read({sequence % kBlockCount, 1}));
    ASSERT_OK(extents.get_status());
    ASSERT_FALSE(extents->front().is_zero());
    EXPECT_EQ(extents->front().data.bytes.get_bytes().front(), static_cast<std::byte>(sequence));
  }
}

TEST_F(StripeDestageTest, DestageAndDeletionsContinueWithoutManagers) {
  options.destage_delay = 1s;
  start_cluster();
  for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->crash_node(*manager, CrashMode::kPowerLoss);
  }
  // More than the caches hold, and more than the drives do without deletions.
  for (int value = 1; value <= 100; ++value) {
    ASSERT_NO_FATAL_FAILURE(write_range({0, 256}, value));
  }
  EXPECT_EQ(read_block(*owner, 255), 100);
}

// B5: the root's destaged sequence counts as a trim point.
TEST_F(StripeDestageTest, SuccessorSkipsRecordsThatOnlyTheRootShowsAsDestaged) {
  options.destage_delay = 1s;
  start_cluster();
  ASSERT_OK(write_block(*owner, 1, 1));
  const std::uint64_t commit_count = get_probe_counter("host.span_committed");
  const std::uint64_t skipped_count = get_probe_counter("host.record_found_in_root");
  ASSERT_TRUE(simulator->run_until(
      [&] { return get_probe_counter("host.span_committed") > commit_count; }, kTimeout));
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  SimulatedNode& successor = find_spare_host();
  ASSERT_OK(run_operation(attach_volume(successor)));
  EXPECT_EQ(read_block(successor, 1), 1);
  EXPECT_EQ(get_probe_counter("host.record_found_in_root"), skipped_count + 1);
}

// B5. Every storage node returns to the same instant, so only the hosts' evidence shows it.
TEST_F(StripeDestageTest, RolledBackRootIsRefusedUntilTheCurrentOneReturns) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 1, 1));
  ASSERT_OK(run_operation(destage_volume()));
  const Snapshots old_drives = take_snapshots(cluster->list_nodes(NodeType::kStorage));
  ASSERT_OK(write_block(*owner, 1, 2));
  ASSERT_NO_FATAL_FAILURE(detach_and_release());
  const Snapshots current_drives = take_snapshots(cluster->list_nodes(NodeType::kStorage));

  restart_from(old_drives);
  const Status status = run_operation(attach_volume(*mirror));
  EXPECT_EQ(status.get_code(), ErrorCode::kRefused) << status.get_message();
  EXPECT_THAT(status.get_message(), HasSubstr("rolled back"));
  EXPECT_FALSE(check_volume().is_consistent());

  restart_from(current_drives);
  ASSERT_TRUE(simulator->run_until([&] { return read_record().refusal().empty(); }, kTimeout));
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 1), 2);
}

// B5. The holder keeps running, so no anchor is checked.
TEST_F(StripeDestageTest, HolderCommitsNothingOnRolledBackDrives) {
  start_cluster();
  const Snapshots old_drives = take_snapshots(cluster->list_nodes(NodeType::kStorage));
  ASSERT_OK(write_block(*owner, 1, 1));
  ASSERT_OK(run_operation(destage_volume()));
  const Snapshots current_drives = take_snapshots(cluster->list_nodes(NodeType::kStorage));

  restart_from(old_drives);
  ASSERT_OK(write_block(*owner, 2, 2));
  EXPECT_FALSE(run_operation(destage_volume()).is_ok());
  EXPECT_EQ(query_trim_sequence(*mirror), 1);

  restart_from(current_drives);
  ASSERT_NO_FATAL_FAILURE(detach_and_release());
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 1), 1);
  EXPECT_EQ(read_block(*mirror, 2), 2);
}

// The rollback erases a commit's stripe, but no root.
TEST_F(StripeDestageTest, StripeThatIsRolledBackBeforeItsCommitIsWrittenAgain) {
  start_cluster();
  const std::vector<SimulatedNode*> servers = cluster->list_nodes(NodeType::kStorage);
  const Snapshots old_drives = take_snapshots(servers);
  ASSERT_OK(write_block(*owner, 1, 1));
  const std::uint64_t commit_count = get_probe_counter("stripe_root.commit_started");
  auto destage = destage_volume();
  ASSERT_TRUE(simulator->run_until(
      [&] { return get_probe_counter("stripe_root.commit_started") > commit_count; }, kTimeout));
  restart_from(old_drives);
  ASSERT_OK(run_operation(std::move(destage)));
  ASSERT_NO_FATAL_FAILURE(detach_and_release());
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 1), 1);
}

// B5. Collection commits do not advance the destaged sequence, so only the anchor shows that the
// stripes of the old root may be deleted.
TEST_F(StripeDestageTest, RootFromBeforeACollectionIsRefused) {
  start_cluster();
  for (int value = 1; value <= 3; ++value) {
    ASSERT_NO_FATAL_FAILURE(write_range({0, 64}, value));
    ASSERT_OK(run_operation(destage_volume()));
  }
  const admin::v1::VolumeCheck old_check = check_volume();
  const Snapshots old_drives = take_snapshots(cluster->list_nodes(NodeType::kStorage));
  ASSERT_NO_FATAL_FAILURE(detach_and_release());
  ASSERT_EQ(read_record().trim_sequence(), old_check.destaged_sequence());
  ASSERT_GT(read_record().root_commit_number(), old_check.commit_number());
  restart_from(old_drives);
  EXPECT_EQ(run_operation(attach_volume(*mirror)).get_code(), ErrorCode::kRefused);
}

// B5. The managers and the witness are down, so only the root has seen the later writes.
TEST_F(StripeDestageTest, LogThatEndsBeforeTheRootIsRefused) {
  options.destage_delay = 1s;
  start_cluster();
  for (SimulatedNode* node : cluster->list_nodes()) {
    if (node->type != NodeType::kStorage && node != owner && node != mirror) {
      cluster->crash_node(*node, CrashMode::kPowerLoss);
    }
  }
  ASSERT_OK(write_block(*owner, 1, 1));
  const Snapshots old_caches = take_snapshots({owner, mirror});
  ASSERT_OK(write_block(*owner, 1, 2));
  simulator->run_for(1500ms);
  ASSERT_OK(write_block(*owner, 1, 3));
  restart_from(old_caches);
  ASSERT_TRUE(simulator->run_until([&] { return !read_record().refusal().empty(); }, kTimeout));
  EXPECT_THAT(read_record().refusal(), HasSubstr("before committed_sequence=2"));
  EXPECT_EQ(run_operation(get_guest(*owner).read_block(1)).get_status().get_code(),
            ErrorCode::kRefused);
}

// No later record stands in for one within a commit, so the commit must grow to include it.
TEST_F(StripeDestageTest, OverwriteOfAnUnreadableRecordLetsDestageContinue) {
  options.recent_data_bytes = 0;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 0xA7));
  for (SimulatedNode* host : {owner, mirror}) {
    SimulatedDevice& device = *host->devices.front();
    for (const std::uint64_t block : device.get_written_blocks()) {
      const Buffer page = *run_operation(device.read(block * kBlockSize, kBlockSize));
      if (std::ranges::count(page.get_bytes(), std::byte{0xA7}) > 3000) {
        device.corrupt_bytes(block * kBlockSize + 100, 1);
      }
    }
  }
  const std::uint64_t failure_count = get_probe_counter("host.destage_round_failed");
  for (std::uint64_t block = 1; block <= 128; ++block) {
    ASSERT_OK(write_block(*owner, block, 1));
  }
  ASSERT_GT(get_probe_counter("host.destage_round_failed"), failure_count);
  EXPECT_EQ(check_volume().destaged_sequence(), 0);
  ASSERT_OK(write_block(*owner, 0, 2));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(StripeDestageTest, DetachCollectsTheGarbage) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_range({0, 2048}, 1));
  for (std::uint64_t block = 0; block < 2048; block += 3) {
    ASSERT_OK(write_block(*owner, block, 2));
  }
  ASSERT_NO_FATAL_FAILURE(detach_and_release());
  const admin::v1::VolumeCheck check = check_volume();
  EXPECT_TRUE(check.is_consistent()) << check.ShortDebugString();
  EXPECT_EQ(check.live_bytes(), 2048 * kBlockSize);
  // The allowance of 10%, and a summary page for each stripe of 32.
  EXPECT_LT(check.stored_bytes(), check.live_bytes() * 12 / 10);
  EXPECT_EQ(check.pending_bytes(), 0);
}

// The parameter is true if the managers are down while the cluster fills.
class FullStripeClusterTest : public StripeDestageTest, public testing::WithParamInterface<bool> {};

// B8, with a write that waits in front of the discard.
TEST_P(FullStripeClusterTest, StopsAdmissionAndIsEmptiedByDiscards) {
  options.storage_count = 3;
  options.destage_delay = 1s;
  volume_size_bytes = 256 * kMiB;
  start_cluster();
  for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->set_paused(*manager, GetParam());
  }
  std::uint64_t end_block = 0;
  Future<Status> write;
  for (; end_block * kBlockSize < volume_size_bytes; end_block += 64) {
    write = get_guest(*owner).write_blocks({end_block, 64}, 1);
    if (!simulator->run_until([&] { return write.is_ready(); }, 20s)) {
      break;
    }
    ASSERT_OK(write.get_value());
  }
  ASSERT_FALSE(write.is_ready());
  EXPECT_GT(end_block * kBlockSize, options.storage_size_bytes / 3);
  for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->set_paused(*manager, false);
  }
  // Everything that was admitted still fits.
  ASSERT_OK(run_operation(destage_volume()));

  // These free nothing, and are more records than the reserve for discards holds at once.
  for (std::uint64_t index = 0; index < 600; ++index) {
    ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({end_block + 64 + index, 1})));
  }
  ASSERT_FALSE(write.is_ready());
  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, end_block / 2})));
  ASSERT_OK(run_operation(std::move(write)));
  EXPECT_EQ(read_block(*owner, 0), 0);
  EXPECT_EQ(read_block(*owner, end_block - 1), 1);
  EXPECT_EQ(read_block(*owner, end_block), 1);
  EXPECT_TRUE(check_volume().is_consistent());
}

INSTANTIATE_TEST_SUITE_P(Managers, FullStripeClusterTest, testing::Bool());

}  // namespace
}  // namespace twinblk
