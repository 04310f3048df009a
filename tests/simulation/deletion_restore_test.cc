// I21: a restore does not bring back a volume whose data a storage node has erased.

#include "base/probe.h"
#include "simulation/restore_fixture.h"

namespace twinblk {
namespace {

TEST_F(RestoreTest, VolumeStaysDeletedIfEtcdIsLostRightAfterItsFirstErasure) {
  ASSERT_OK(change_attachment(0, ""));
  simulator.run_for(3s);
  take_backups();
  const auto& release_count = get_probe_counter("storage.volume_released");
  const std::uint64_t initial_count = release_count;
  // The deletion takes effect, but no metadata replica stores or confirms it.
  freeze_replicas(true);
  ASSERT_FALSE(delete_volume("volume0").is_ok());
  freeze_replicas(false);
  ASSERT_TRUE(simulator.run_until([&] { return release_count > initial_count; }, 30s));
  replace_etcd(make_empty_etcd(), kAllTypes);

  ASSERT_OK(get_status(restore_backup()));
  EXPECT_EQ(show_volume("volume0").get_status().get_code(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace twinblk
