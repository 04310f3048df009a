// The copy of a backlog to a new host, and the health while it is not needed.

#include "base/probe.h"
#include "host/log/format/record.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class RemirrorTest : public ScriptedFixture {
 protected:
  static constexpr std::uint64_t kBacklogBlockCount = 4096;

  // The backlog takes minutes to destage.
  void SetUp() override {
    options.host_count = 6;
    options.cache_size_bytes = 512 * kMiB;
    options.storage_size_bytes = kLargeDriveBytes;
    options.cache_device.service_time = 1ms;
    start_cluster();
    for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      node->devices.front()->get_options().service_time = 20ms;
    }
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, kBacklogBlockCount}, 1)));
  }

  // Ignores the units that wait in the queues of the slow drives (B2).
  std::string find_problem() {
    const admin::v1::ClusterStatus status = *run_operation(cluster->get_status());
    for (const std::string& problem : status.problems()) {
      if (!problem.ends_with("lack verified units") && !problem.ends_with("that await repair")) {
        return problem;
      }
    }
    return {};
  }

  admin::v1::Volume show_volume() {
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    return *run_operation(cluster->call_manager(&Manager::show_volume, request, kTimeout));
  }
};

TEST_F(RemirrorTest, HealthIsOkAfterRestartsBeforeBacklogIsDestaged) {
  for (SimulatedNode* host : {mirror, owner}) {
    simulator->run_until_ready(cluster->stop_host(*host, /*is_announced=*/true));
    cluster->start_node(*host);
    const Duration deadline = simulator->get_elapsed_time() + 5s;
    for (std::string problem = find_problem(); !problem.empty(); problem = find_problem()) {
      ASSERT_LT(simulator->get_elapsed_time(), deadline) << problem;
      simulator->run_for(100ms);
    }
  }
  EXPECT_GT(show_volume().dirty_bytes(), kMiB);
}

TEST_F(RemirrorTest, HostOfSealedFragmentCopiesNothingDuringPlannedRestartOfOwner) {
  simulator->run_until_ready(cluster->stop_host(*mirror, /*is_announced=*/true));
  cluster->start_node(*mirror);
  simulator->run_for(3s);
  // The open fragment is empty, so only the first mirror can take the lease.
  simulator->run_until_ready(cluster->stop_host(*owner, /*is_announced=*/true));
  simulator->run_for(10s);
  ASSERT_EQ(read_record().lease().host(), mirror->name);
  EXPECT_EQ(show_volume().remirrored_bytes(), 0U);
}

TEST_F(RemirrorTest, InterruptedCopyContinuesOnSameTarget) {
  set_backend_reachable(*owner, false);
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  const auto& copied_count = get_probe_counter("mirror.record_copied");
  const std::uint64_t halfway_count = copied_count + kBacklogBlockCount / kMaxRecordDataBlocks / 2;
  ASSERT_TRUE(simulator->run_until([&] { return copied_count >= halfway_count; }, kTimeout));
  ASSERT_TRUE(has_copy_on_host(read_record(), mirror->name));
  SimulatedNode& target = find_current_mirror();
  cluster->crash_node(target, CrashMode::kProcessKill);
  target.devices.front()->get_options().service_time = {};
  cluster->start_node(target);
  ASSERT_TRUE(simulator->run_until([&] { return !has_copy_on_host(read_record(), mirror->name); },
                                   kTimeout));
  EXPECT_LE(show_volume().remirrored_bytes(), kBacklogBlockCount * kBlockSize + 2 * kMiB);
}

}  // namespace
}  // namespace twinblk
