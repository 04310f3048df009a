#include "clone_fixture.h"

namespace twinblk {
namespace {

using RefusedSnapshotTest = CloneFixture;

TEST_F(RefusedSnapshotTest, DetachedVolumeGetsNoSnapshotWhileItsLogIsLost) {
  start_cluster();
  cluster->set_units_reachable(cluster->get_node("host0"), false);
  const std::string mirror = apply_command(&Manager::show_volume, "source").mirror_host();
  apply_command(&Manager::detach_volume, "source");
  for (const std::string& host : {std::string("host0"), mirror}) {
    cluster->crash_node(cluster->get_node(host), CrashMode::kPowerLoss);
  }
  simulator.run_for(10s);
  ASSERT_EQ(apply_command(&Manager::show_volume, "source").state(), "refused");
  admin::v1::CreateSnapshotsRequest request;
  request.add_names("source@s");
  EXPECT_THAT(run_command(&Manager::create_snapshots, request).get_status().get_message(),
              testing::HasSubstr("is refused"));
}

}  // namespace
}  // namespace twinblk
