// The durations of a planned stop that docs/guide/operations.md states.

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class PlannedStopDurationTest : public ScriptedFixture {
 protected:
  void add_volume(const std::string& name, const SimulatedNode& host) {
    admin::v1::CreateVolumeRequest creation;
    creation.set_name(name);
    creation.set_size_bytes(kMiB);
    creation.set_paid_iops(500);
    admin::v1::AttachVolumeRequest attachment;
    attachment.set_name(name);
    attachment.set_host(host.name);
    ASSERT_TRUE(
        run_operation(cluster->call_manager(&Manager::create_volume, creation, 5s)).is_ok());
    ASSERT_TRUE(
        run_operation(cluster->call_manager(&Manager::attach_volume, attachment, 5s)).is_ok());
  }
};

TEST_F(PlannedStopDurationTest, HostWithOnlySealedFragmentsExitsWithinHalfASecond) {
  options.host_count = 6;
  start_cluster();
  set_units_reachable_from_hosts(false);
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
  ASSERT_NO_FATAL_FAILURE(add_volume("volume_of_mirror", *mirror));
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

// An exit after 13 s would leave open fragments, which the loss of their mirror would refuse.
TEST_F(PlannedStopDurationTest, StopExceeds13SecondsWhileSealsKeepCommitting) {
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  for (int index = 0; index < 800; ++index) {
    ASSERT_NO_FATAL_FAILURE(add_volume(fmt::format("other{}", index), *owner));
  }
  const std::uint64_t timeout_count = get_probe_counts()["host.planned_stop_timed_out"];
  cluster->get_fabric().set_extra_latency(owner->name, 60ms);
  const Duration start_time = simulator->get_elapsed_time();
  const Future<> stop = cluster->stop_host(*owner, /*is_announced=*/true);
  ASSERT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, kTimeout));
  EXPECT_GT((simulator->get_elapsed_time() - start_time) / 1ms, 13000);
  EXPECT_EQ(get_probe_counts()["host.planned_stop_timed_out"], timeout_count);
}

}  // namespace
}  // namespace twinblk
