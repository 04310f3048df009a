// A drain that leaves too few servers for the erasure code needs every volume to rewrite its
// stripes.

#include "journal_loss_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

class NarrowingDrainTest : public JournalLossFixture {
 protected:
  static constexpr BlockRange kRange{0, 1024};

  NarrowingDrainTest() { options.storage_count = 6; }

  Status drain_storage_node(Duration timeout) {
    const auto request = make_request<admin::v1::DrainNodeRequest>("storage5");
    return simulator.run_until_ready(cluster->call_manager(&Manager::drain_node, request, timeout))
        .get_status();
  }
};

TEST_F(NarrowingDrainTest, VolumeWhoseLogHostsAreDownIsRewrittenAndKeepsItsDirtyData) {
  start_cluster(kRange);
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {0, 1}, 2);
  const proto::VolumeRecord record = read_volume_records(*cluster).front();
  for (const proto::Copy& copy : record.fragments().rbegin()->copies()) {
    cluster->crash_node(cluster->get_node(copy.host()), CrashMode::kPowerLoss);
  }
  simulator.run_for(12s);
  ASSERT_OK(drain_storage_node(90s));

  cluster->crash_node(cluster->get_node("storage5"), CrashMode::kPowerLoss);
  for (const proto::Copy& copy : record.fragments().rbegin()->copies()) {
    cluster->start_node(cluster->get_node(copy.host()));
  }
  simulator.run_for(20s);
  EXPECT_EQ(read_blocks("source", {0, 1}), 2);
  EXPECT_EQ(read_blocks("source", {1, kRange.count - 1}), 1);
}

TEST_F(NarrowingDrainTest, UnlistedVolumeDelaysNoDrainAfterItsRefusalIsAbandoned) {
  start_cluster({0, 1});
  take_backup();
  create_volume("unlisted");
  attach_volume("unlisted", "host1");
  write_blocks("unlisted", {0, 256}, 1);
  apply_command(&Manager::destage_volume, "unlisted");
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  restore_request.set_abandon_refusals(true);
  restore_backup();
  delete_volume("source");
  std::ignore = drain_storage_node(40s);
  auto request = make_request<admin::v1::DrainNodeRequest>("storage5");
  request.set_mode(admin::v1::DrainNodeRequest::START);
  const std::uint64_t group_count =
      run_command(&Manager::drain_node, request)->drain().placement_group_count();
  expect_at_most("remaining_group_count", static_cast<double>(group_count), 0,
                 ExpectedFailure{.regression_limit = 6});
}

}  // namespace
}  // namespace twinblk
