// The durations of a planned stop that docs/operations.md states.

#include "metadata/lease_transitions.h"
#include "simulation/scripted_fixture.h"

namespace twinblk {
namespace {

using PlannedStopDurationTest = ScriptedFixture;

TEST_F(PlannedStopDurationTest, HostWithOnlySealedFragmentsExitsWithinHalfASecond) {
  options.host_count = 6;
  start_cluster();
  set_storage_paused(true);
  ASSERT_OK(write_block(*owner, 0, 1));
  // It is in the owner's rack, so the owner gets no copy of the next fragment.
  ASSERT_OK(run_operation(attach_volume(cluster->get_node("host3"))));
  // The delays select different times between two inspections by the lease holder.
  for (const Duration delay : {3000ms, 3300ms, 3600ms}) {
    simulator->run_for(delay);
    const Future<> stop = cluster->stop_host(*owner, /*is_announced=*/true);
    ASSERT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, 500ms));
    simulator->run_for(8s);
    ASSERT_TRUE(has_copy_on_host(read_record(), owner->name));
    cluster->start_node(*owner);
  }
}

TEST_F(PlannedStopDurationTest, LateTakeoverWithoutSealEndsStopWithin13Seconds) {
  start_cluster();
  admin::v1::CreateVolumeRequest creation;
  creation.set_name("volume_of_mirror");
  creation.set_size_bytes(kMiB);
  creation.set_paid_iops(500);
  admin::v1::AttachVolumeRequest attachment;
  attachment.set_name(creation.name());
  attachment.set_host(mirror->name);
  ASSERT_TRUE(run_operation(cluster->call_manager(&Manager::create_volume, creation, 5s)).is_ok());
  ASSERT_TRUE(
      run_operation(cluster->call_manager(&Manager::attach_volume, attachment, 5s)).is_ok());
  cluster->wipe_node(*owner);
  const Duration start_time = simulator->get_elapsed_time();
  const Future<> stop = cluster->stop_host(*mirror, /*is_announced=*/true);
  simulator->run_for(1s);
  SimulatedMetadataOptions& metadata_options = cluster->get_metadata_server().get_options();
  metadata_options.max_commit_delay = 24h;
  metadata_options.late_commit_probability = 1;
  simulator->run_for(2500ms);
  metadata_options.late_commit_probability = 0;
  ASSERT_TRUE(
      simulator->run_until([&] { return read_record().lease().host() == mirror->name; }, 2s));
  metadata_options.late_commit_probability = 1;
  ASSERT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, kTimeout));
  // An earlier exit would show that the managers were silent.
  EXPECT_GT((simulator->get_elapsed_time() - start_time) / 1ms, 10000);
  EXPECT_LE((simulator->get_elapsed_time() - start_time) / 1ms, 13000);
}

}  // namespace
}  // namespace twinblk
