#include <gtest/gtest.h>

#include <set>

#include "base/probe.h"
#include "manager/placement/table_store.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class UnitRollbackTest : public ScriptedFixture {
 protected:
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
};

// B3. No drive of the root restarts, so its group keeps its version.
TEST_F(UnitRollbackTest, RollbackOfUnitDrivesBeforeACommitLosesNoBlock) {
  constexpr BlockRange kBlocks{0, 64};
  options.host_count = 3;
  options.manager_count = 1;
  options.storage_count = 11;
  options.storage_rack_count = 6;
  start_cluster(get_test_seed());
  const std::set<std::string> root_node_names = list_root_node_names();
  std::vector<std::pair<SimulatedNode*, SimulatedDevice::Snapshot>> old_drives;
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    if (!root_node_names.contains(node->name)) {
      old_drives.emplace_back(node, node->devices.front()->take_snapshot());
    }
  }
  ASSERT_EQ(old_drives.size(), 8);
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kBlocks, 1)));
  const std::uint64_t commit_count = get_probe_counter("stripe_root.commit_started");
  auto destage = destage_volume();
  ASSERT_TRUE(simulator->run_until(
      [&] { return get_probe_counter("stripe_root.commit_started") > commit_count; }, kTimeout));
  for (const auto& [node, snapshot] : old_drives) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
    node->devices.front()->restore_snapshot(snapshot);
    cluster->start_node(*node);
  }
  ASSERT_OK(run_operation(std::move(destage)));
  ASSERT_GT(query_trim_sequence(*mirror), 0);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  const Result<int> value = run_operation(get_guest(*mirror).read_blocks(kBlocks));
  ASSERT_OK(value.get_status());
  EXPECT_EQ(*value, 1);
}

}  // namespace
}  // namespace twinblk
