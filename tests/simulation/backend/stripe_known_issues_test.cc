// Expected failures for the open bugs of the stripe backend.

#include <gtest/gtest.h>

#include <cstring>
#include <set>
#include <utility>

#include "backend/node/store/device_store.h"
#include "base/probe.h"
#include "manager/placement/table_store.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

// Declares that `value` should be true, and that an open bug makes it false.
void expect_true_after_fix(const std::string& name, bool value) {
  expect_at_least(name, value ? 1 : 0, 1,
                  ExpectedFailure{.regression_limit = 0, .is_deterministic = false});
}

class StripeKnownIssuesTest : public ScriptedFixture {
 protected:
  using Snapshots = std::map<SimulatedNode*, SimulatedDevice::Snapshot>;

  static constexpr BlockRange kBlocks{0, 64};

  StripeKnownIssuesTest() {
    options.stripes.emplace();
    options.host_count = 3;
    options.manager_count = 1;
  }

  void release_lease() {
    ASSERT_OK(run_operation(detach_volume()));
    ASSERT_TRUE(
        simulator->run_until([&] { return read_record().lease().host().empty(); }, kTimeout));
  }

  // True if a new lease holder reads `expected_value` from all of kBlocks.
  bool can_successor_read(int expected_value) {
    if (!run_operation(attach_volume(*mirror)).is_ok()) {
      return false;
    }
    const Result<int> value = run_operation(get_guest(*mirror).read_blocks(kBlocks));
    return value.is_ok() && *value == expected_value;
  }

  // Restarts each node from its snapshot, and replaces that with the drive's previous contents.
  void exchange_drives(Snapshots& snapshots) {
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      if (snapshots.contains(node)) {
        cluster->crash_node(*node, CrashMode::kPowerLoss);
        SimulatedDevice& device = *node->devices.front();
        device.restore_snapshot(std::exchange(snapshots.at(node), device.take_snapshot()));
        cluster->start_node(*node);
      }
    }
  }

  std::set<std::string> list_root_node_names() {
    SimulatedMetadataStore metadata_store(cluster->get_metadata_server(),
                                          cluster->get_operator_loop());
    stripe::TableStore table_store(metadata_store);
    const Status status = run_operation(table_store.read_current_table());
    CHECK(status.is_ok(), "{}", status);
    const stripe::GroupTable& table = table_store.get_table();
    std::set<std::string> names;
    for (const proto::GroupMember& member :
         table.find_group(stripe::GroupId{read_record().root_group_id()})->members()) {
      names.insert(table.find_drive(stripe::DriveId{member.drive_id()})->node_name());
    }
    return names;
  }

  // Deletes the stripes of one page from a stopped node. Those hold no guest block.
  void delete_metadata_stripes(SimulatedNode& node) {
    SimulatedDevice& device = *node.devices.front();
    device.set_event_loop(cluster->get_operator_loop());
    const auto store =
        run_operation(stripe::DeviceStore::open_store(cluster->get_operator_loop(), device));
    ASSERT_OK(store.get_status());
    std::vector<stripe::StripeId> stripe_ids;
    for (const stripe::UnitDescriptor& unit : (*store)->list_units({}, 1000)) {
      if (unit.stripe_page_count == 1) {
        stripe_ids.push_back(unit.stripe_id);
      }
    }
    ASSERT_OK(run_operation((*store)->delete_units(stripe_ids)));
    device.crash(CrashMode::kProcessKill);
  }

  // Leaves a hole in the last log frame of a stopped node, as a torn write to a sparse file does.
  // The drive must hold no guest block.
  static void tear_last_frame(SimulatedDevice& device) {
    struct FramePageHeader {
      std::uint64_t checksum;
      std::uint64_t sequence;
    };
    constexpr std::uint64_t kMaxSequence = 10'000;  // Other pages have larger values there.
    SimulatedDevice::Snapshot snapshot = device.take_snapshot();
    std::pair<std::uint64_t, std::uint64_t> last_sequence_and_page;
    for (const auto& [page, contents] : snapshot) {
      FramePageHeader header{};
      std::memcpy(&header, contents.get_bytes().data(), sizeof(header));
      if (header.sequence < kMaxSequence) {
        last_sequence_and_page = std::max(last_sequence_and_page, {header.sequence, page});
      }
    }
    snapshot.erase(last_sequence_and_page.second);
    device.restore_snapshot(std::move(snapshot));
  }

  // Starts a stopped node without free space in its file system. True if it then answers.
  bool start_on_full_file_system(SimulatedNode& node) {
    SimulatedDevice& device = *node.devices.front();
    device.get_options().file_system_bytes = device.get_written_blocks().size() * kBlockSize;
    cluster->start_node(node);
    simulator->run_for(10s);
    return is_server_responsive(node);
  }

  bool is_server_responsive(const SimulatedNode& node) {
    return run_operation(observer->rpc_client.call<proto::StripeServerStatus>(
                             {node.name, node.name + ":7000"},
                             proto::GetStripeServerStatusRequest(), {.timeout = 1s}))
        .is_ok();
  }
};

// B3. The root group keeps its version.
TEST_F(StripeKnownIssuesTest, RollbackOfUnitDrivesBeforeACommitLosesNoBlock) {
  options.storage_count = 11;
  options.storage_rack_count = 6;
  start_cluster(get_test_seed());
  const std::set<std::string> root_node_names = list_root_node_names();
  Snapshots old_drives;
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    if (!root_node_names.contains(node->name)) {
      old_drives.emplace(node, node->devices.front()->take_snapshot());
    }
  }
  ASSERT_EQ(old_drives.size(), 8);
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kBlocks, 1)));
  const std::uint64_t commit_count = get_probe_counter("stripe_root.commit_started");
  auto destage = destage_volume();
  ASSERT_TRUE(simulator->run_until(
      [&] { return get_probe_counter("stripe_root.commit_started") > commit_count; }, kTimeout));
  exchange_drives(old_drives);
  ASSERT_OK(run_operation(std::move(destage)));
  ASSERT_GT(query_trim_sequence(*mirror), 0);
  EXPECT_TRUE(can_successor_read(1));
}

// B2. Repair compares the members of a group, so it misses a stripe that none of them has.
TEST_F(StripeKnownIssuesTest, HealthIsNotOkWhileAMapCannotBeLoaded) {
  options.storage_count = 3;
  start_cluster(get_test_seed());
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kBlocks, 1)));
  ASSERT_NO_FATAL_FAILURE(release_lease());
  const std::vector<SimulatedNode*> servers = cluster->list_nodes(NodeType::kStorage);
  for (SimulatedNode* node : servers) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
    ASSERT_NO_FATAL_FAILURE(delete_metadata_stripes(*node));
  }
  for (SimulatedNode* node : servers) {
    cluster->start_node(*node);
  }
  ASSERT_FALSE(can_successor_read(1));
  // Longer than the 60 s after which repair counts an incomplete stripe.
  simulator->run_for(70s);
  const Result<admin::v1::ClusterStatus> status = run_operation(cluster->get_status());
  ASSERT_OK(status.get_status());
  expect_true_after_fix("is_problem_reported", status->health() != "ok");
}

// B8. Three replicas take 3 raw bytes for a byte, and the usual 3+3 takes 2.
TEST_F(StripeKnownIssuesTest, ClusterThatFillsDuringARackOutageAdmitsWritesAfterIt) {
  options.storage_count = 6;
  options.destage_delay = 1s;
  volume_size_bytes = 512 * kMiB;
  options.stripes->stripe_data_page_count = 1024;  // As in production; 32 pages hide the bug.
  options.cache_size_bytes = 64 * kMiB;
  options.storage_rack_count = 3;
  start_cluster(get_test_seed());
  std::vector<SimulatedNode*> rack = cluster->list_nodes(NodeType::kStorage);
  std::erase_if(rack, [](const SimulatedNode* node) { return node->rack != "storage-rack0"; });
  for (SimulatedNode* node : rack) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
  }
  Future<Status> write = Future<Status>::make_ready(Status());
  std::uint64_t end_block = 0;
  // Ends when a write has waited for `timeout`. That write stays pending.
  const auto fill_cluster = [&](Duration timeout) {
    while (simulator->run_until([&] { return write.is_ready(); }, timeout)) {
      ASSERT_OK(write.get_value());
      write = get_guest(*owner).write_blocks({end_block, kBlocks.count}, 1);
      end_block += kBlocks.count;
    }
  };
  ASSERT_NO_FATAL_FAILURE(fill_cluster(20s));
  const std::uint64_t outage_end_block = end_block;
  for (SimulatedNode* node : rack) {
    cluster->start_node(*node);
  }
  ASSERT_NO_FATAL_FAILURE(fill_cluster(60s));
  // Without the outage the cluster holds 1.48 times as much.
  expect_at_least("capacity_ratio",
                  static_cast<double>(end_block) / static_cast<double>(outage_end_block), 1.25,
                  ExpectedFailure{.regression_limit = 1, .is_deterministic = false});
}

// Replay waits for space to rewrite the page, so the server serves no read either.
TEST_F(StripeKnownIssuesTest, ServerWithATornFrameStartsOnAFullFileSystem) {
  start_cluster(get_test_seed());
  SimulatedNode& node = cluster->get_node("storage0");
  cluster->crash_node(node, CrashMode::kPowerLoss);
  ASSERT_TRUE(start_on_full_file_system(node));

  cluster->crash_node(node, CrashMode::kPowerLoss);
  tear_last_frame(*node.devices.front());
  const std::uint64_t repair_count = get_probe_counter("drive.metadata_page_repaired");
  expect_true_after_fix("is_server_started", start_on_full_file_system(node));

  node.devices.front()->get_options().file_system_bytes.reset();
  simulator->run_for(2s);
  EXPECT_TRUE(is_server_responsive(node));
  EXPECT_GT(get_probe_counter("drive.metadata_page_repaired"), repair_count);
}

}  // namespace
}  // namespace twinblk
