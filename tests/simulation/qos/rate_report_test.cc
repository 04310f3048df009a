// The rates that `volume show` and `status` report, which only virtual time makes exact.

#include <gmock/gmock.h>

#include <deque>

#include "host/host_options.h"
#include "metadata/transfer.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::Contains;
using testing::Not;

class RateReportTest : public ScriptedFixture {
 protected:
  // Writes at depth 1, to blocks that destage cannot merge.
  void write_for(Duration duration) {
    const Duration end_time = simulator->get_elapsed_time() + duration;
    for (std::uint64_t block = 0; simulator->get_elapsed_time() < end_time; block += 7) {
      ASSERT_OK(write_block(*owner, block % (volume_size_bytes / kBlockSize), 1));
    }
  }

  Status set_limit(std::uint64_t limit_iops) {
    admin::v1::UpdateVolumeRequest request;
    request.set_name(kVolumeName);
    request.set_limit_iops(limit_iops);
    return run_operation(cluster->call_manager(&Manager::update_volume, request, kTimeout))
        .get_status();
  }

  admin::v1::Volume show_volume() {
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    return *run_operation(cluster->call_manager(&Manager::show_volume, request, kTimeout));
  }
};

TEST_F(RateReportTest, LimitHoldsAndEndsBeforeUpdateReturns) {
  start_cluster();
  ASSERT_OK(set_limit(1000));
  write_for(5s);
  EXPECT_NEAR(static_cast<double>(show_volume().delivered_iops()), 1000, 50);
  EXPECT_THAT(show_volume().throttle_reasons(), Contains("limit"));

  ASSERT_OK(set_limit(0));
  EXPECT_THAT(show_volume().throttle_reasons(), Not(Contains("limit")));
  write_for(2s);
  EXPECT_GT(show_volume().delivered_iops(), 1500);
}

TEST_F(RateReportTest, LimitCoversReadsAndWritesTogether) {
  start_cluster();
  ASSERT_OK(set_limit(1000));
  const Duration end_time = simulator->get_elapsed_time() + 5s;
  int request_count = 0;
  for (; simulator->get_elapsed_time() < end_time; request_count += 2) {
    ASSERT_OK(write_block(*owner, 0, 1));
    ASSERT_EQ(read_block(*owner, 0), 1);
  }
  EXPECT_NEAR(request_count, 5000, 250);
  EXPECT_NEAR(static_cast<double>(show_volume().delivered_iops()), 1000, 50);
}

// The capacity excludes the work of checkpoints and collection, which reads do not cause.
TEST_F(RateReportTest, BackendCapacityIsThatOfTheSaturatedDevices) {
  options.storage_count = 3;
  start_cluster();
  const std::uint64_t block_count = volume_size_bytes / kBlockSize;
  for (std::uint64_t block = 0; block < block_count; block += 64) {
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({block, 64}, 1)));
  }
  ASSERT_OK(run_operation(destage_volume()));
  simulator->run_for(3s);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().service_time = 1ms;
  }
  const Duration end_time = simulator->get_elapsed_time() + 4s;
  std::deque<Future<Result<int>>> reads;
  for (std::uint64_t block = 0; simulator->get_elapsed_time() < end_time; block += 1201) {
    reads.push_back(get_guest(*owner).read_block(block % block_count));
    if (reads.size() == 64) {
      ASSERT_TRUE(run_operation(std::move(reads.front())).is_ok());
      reads.pop_front();
    }
  }
  EXPECT_NEAR(static_cast<double>(run_operation(cluster->get_status())->backend_capacity_iops()),
              3000, 600);
}

TEST_F(RateReportTest, RestoreReservesLittleOfItsRelayHost) {
  options.adjust_host_options = [](HostOptions& host) { host.shard.max_paid_iops = 50'000; };
  start_cluster();
  admin::v1::CreateVolumeRequest creation;
  creation.set_name(fmt::format("{}{:032}", kStagingNamePrefix, 1));
  creation.set_size_bytes(kMiB);
  creation.set_paid_iops(50'000);
  const auto staging =
      run_operation(cluster->call_manager(&Manager::create_volume, creation, kTimeout));
  ASSERT_OK(staging.get_status());
  admin::v1::OpenTransferRequest transfer;
  transfer.set_name(creation.name());
  transfer.set_id(staging->id());
  transfer.set_host(owner->name);
  const auto opened =
      run_operation(cluster->call_manager(&Manager::open_transfer, transfer, kTimeout));
  ASSERT_OK(opened.get_status());

  admin::v1::UpdateVolumeRequest update;
  update.set_name(kVolumeName);
  update.set_paid_iops(50'000 - kTransferIops);
  const auto updated =
      run_operation(cluster->call_manager(&Manager::update_volume, update, kTimeout));
  ASSERT_OK(updated.get_status());
}

}  // namespace
}  // namespace twinblk
