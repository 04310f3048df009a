#include <gmock/gmock.h>

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using admin::v1::DrainNodeRequest;
using testing::Contains;
using testing::HasSubstr;

Future<Result<admin::v1::Node>> start_drain(SimulatedCluster& cluster, const SimulatedNode& node,
                                            DrainNodeRequest::Mode mode = DrainNodeRequest::WAIT) {
  DrainNodeRequest request;
  request.set_name(node.name);
  request.set_mode(mode);
  return cluster.call_manager(&Manager::drain_node, request, 20s);
}

class DrainTest : public ScriptedFixture {
 protected:
  // Block 7 is dirty, and stays so while the backend is unreachable.
  void start_with_dirty_block() {
    start_cluster();
    ASSERT_OK(write_block(*owner, 7, 1));
    cluster->set_units_reachable(*owner, false);
  }

  Status drain_node(const SimulatedNode& node) {
    return run_operation(start_drain(*cluster, node)).get_status();
  }

  admin::v1::DrainProgress get_progress(const SimulatedNode& node) {
    return run_operation(start_drain(*cluster, node, DrainNodeRequest::START))->drain();
  }

  Status undrain_node(const SimulatedNode& node) {
    admin::v1::UndrainNodeRequest request;
    request.set_name(node.name);
    return run_operation(cluster->call_manager(&Manager::undrain_node, request, 20s)).get_status();
  }
};

TEST_F(DrainTest, DirtyDataSurvivesTheLossOfOwnerAndDrainedMirror) {
  start_with_dirty_block();
  ASSERT_OK(drain_node(*mirror));
  ASSERT_OK(drain_node(*mirror));
  SimulatedNode& new_mirror = find_current_mirror();
  cluster->wipe_node(*mirror);
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(new_mirror)));
  EXPECT_EQ(read_block(new_mirror, 7), 1);
}

TEST_F(DrainTest, AttachedVolumeIsNamedAsBlockerAndKeepsServing) {
  start_with_dirty_block();
  const std::uint64_t epoch = read_record().epoch();
  const Status status = drain_node(*owner);
  EXPECT_EQ(status.get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(std::string(status.get_message()), HasSubstr("volume migrate volume0 --to HOST"));
  simulator->run_for(5s);
  ASSERT_OK(write_block(*owner, 8, 2));
  EXPECT_EQ(read_record().epoch(), epoch);

  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(3s);
  const admin::v1::DrainProgress progress = get_progress(*owner);
  EXPECT_EQ(progress.volume_count(), 1U);
  EXPECT_EQ(progress.remaining_bytes(), 2 * kBlockSize);
  EXPECT_FALSE(progress.is_blocked());
  EXPECT_THAT(progress.wait_reasons(), Contains(HasSubstr("destaged")));
  cluster->set_units_reachable(*owner, true);
  ASSERT_OK(drain_node(*owner));
}

TEST_F(DrainTest, MirrorStaysWhileNoOtherHostCanReplaceIt) {
  options.host_count = 3;
  start_with_dirty_block();
  SimulatedNode& spare = find_spare_host();
  cluster->crash_node(spare, CrashMode::kPowerLoss);
  const std::uint64_t epoch = read_record().epoch();
  EXPECT_EQ(drain_node(*mirror).get_code(), ErrorCode::kTimeout);
  EXPECT_EQ(read_record().epoch(), epoch);

  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  cluster->start_node(*mirror);
  ASSERT_OK(write_block(*owner, 8, 2));
  cluster->start_node(spare);
  ASSERT_OK(drain_node(*mirror));
}

TEST_F(DrainTest, DrainThatLeavesOneRackIsRefused) {
  options.host_count = 2;
  start_cluster();
  EXPECT_THAT(std::string(drain_node(*mirror).get_message()), HasSubstr("in 1 racks"));
}

TEST_F(DrainTest, OwnerWithOutdatedPartnersCannotChooseDrainedHost) {
  options.host_count = 3;
  start_cluster();
  SimulatedNode& spare = find_spare_host();
  const std::uint64_t refusal_count = get_probe_counter("manager.draining_mirror_refused");
  // The drain of this witness completes only after the owner has learned of it.
  ASSERT_OK(get_status(run_operation(start_drain(*cluster, spare, DrainNodeRequest::START))));
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  Future<Status> write = get_guest(*owner).write_blocks({7, 1}, 1);
  simulator->run_for(5s);
  EXPECT_GT(get_probe_counter("manager.draining_mirror_refused"), refusal_count);
  EXPECT_FALSE(list_volume_hosts(read_record()).contains(spare.name));

  ASSERT_OK(undrain_node(spare));
  ASSERT_OK(run_operation(std::move(write)));
  EXPECT_FALSE(run_operation(start_drain(*cluster, spare, DrainNodeRequest::POLL)).is_ok());
}

TEST_F(DrainTest, DrainedHostIsNoMigrationDestination) {
  start_cluster();
  SimulatedNode& spare = find_spare_host();
  ASSERT_OK(drain_node(spare));
  admin::v1::MigrateVolumeRequest request;
  request.set_name(kVolumeName);
  request.set_host(spare.name);
  const auto result = run_operation(cluster->call_manager(&Manager::migrate_volume, request, 20s));
  EXPECT_THAT(std::string(result.get_status().get_message()), HasSubstr("is draining"));
}

TEST_F(DrainTest, StorageNodeReportsThatItsGroupsHaveNoTarget) {
  start_cluster();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 256}, 1)));
  ASSERT_OK(run_operation(destage_volume()));
  SimulatedNode& target = cluster->get_node("storage3");
  cluster->crash_node(target, CrashMode::kProcessKill);
  const SimulatedNode& node = cluster->get_node("storage0");
  EXPECT_EQ(drain_node(node).get_code(), ErrorCode::kTimeout);
  const admin::v1::DrainProgress progress = get_progress(node);
  EXPECT_GT(progress.remaining_bytes(), 0U);
  EXPECT_THAT(progress.wait_reasons(), Contains(HasSubstr("wait for a storage node")));
  cluster->start_node(target);
  ASSERT_OK(drain_node(node));
}

using DrainUnderLoadTest = ScenarioFixture;

TEST_F(DrainUnderLoadTest, MirrorMovesWithoutLongStall) {
  options.cluster.destage_delay = 20s;
  start_scenario();
  ASSERT_TRUE(simulator->run_until_ready(start_drain(*cluster, *mirror)).is_ok());
  const std::uint64_t epoch = show_volume().epoch();
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  simulator->run_for(3s);
  EXPECT_EQ(show_volume().epoch(), epoch);
  expect_latencies_below(50ms, 50ms);
  ASSERT_OK(scenario->run_step("removal", cluster->decommission_node(*mirror, 10s)));
}

}  // namespace
}  // namespace twinblk
