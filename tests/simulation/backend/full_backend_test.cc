#include <gmock/gmock.h>

#include <deque>

#include "base/probe.h"
#include "host/host_options.h"
#include "support/cluster/scripted_fixture.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kStepBlockCount = 16;

Future<Result<admin::v1::DeleteVolumeResponse>> delete_volume(SimulatedCluster& cluster,
                                                              const std::string& name) {
  admin::v1::DeleteVolumeRequest request;
  request.set_name(name);
  return cluster.call_manager_with_retries(&Manager::delete_volume, request, 60s);
}

Future<> delete_volume_later(SimulatedCluster& cluster, std::string name) {
  co_await cluster.get_operator_loop().sleep_for(10s);
  for (bool is_deleted = false; !is_deleted;) {
    const auto response = co_await delete_volume(cluster, name);
    is_deleted = response.is_ok();
  }
}

class FullBackendTest : public ScriptedFixture {
 protected:
  FullBackendTest() {
    options.storage_count = 3;
    options.storage_size_bytes = 8 * kMiB;
    options.destage_delay = 200ms;
  }

  admin::v1::ClusterStatus get_status() { return *run_operation(cluster->get_status()); }

  admin::v1::Volume show_volume() {
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    return *run_operation(cluster->call_manager(&Manager::show_volume, request, kTimeout));
  }

  Future<Status> write_next_step() {
    end_block += kStepBlockCount;
    return get_guest(*owner).write_blocks({end_block - kStepBlockCount, kStepBlockCount}, 1);
  }

  // Returns the write that the full dirty budget holds.
  Future<Status> write_until_held() {
    while (true) {
      Future<Status> write = write_next_step();
      if (!simulator->run_until([&] { return write.is_ready(); }, 20s)) {
        return write;
      }
      CHECK(write.get_value().is_ok(), "{}", write.get_value());
    }
  }

  std::uint64_t end_block = 0;
};

TEST_F(FullBackendTest, StatusWarnsBeforeTheBackendIsFull) {
  start_cluster();
  while (get_status().warnings().empty()) {
    ASSERT_OK(run_operation(write_next_step()));
    ASSERT_OK(run_operation(destage_volume()));
  }
  const admin::v1::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "ok");
  EXPECT_THAT(status.warnings(), Contains(HasSubstr("storage0 is 80% full")));
}

TEST_F(FullBackendTest, DiscardPassesHeldWritesAndResumesThem) {
  start_cluster();
  Future<Status> held_write = write_until_held();
  const admin::v1::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "critical");
  EXPECT_THAT(status.problems(), Contains(HasSubstr("storage0 is full")));
  EXPECT_THAT(status.problems(), testing::Not(Contains(HasSubstr("fewer than three racks"))));
  const admin::v1::Volume volume = show_volume();
  EXPECT_THAT(volume.problem(), HasSubstr("the backend is full"));
  EXPECT_THAT(volume.throttle_reasons(), Contains("backend_full"));
  EXPECT_EQ(read_block(*owner, 0), 1);

  // The discard overlaps no dirty block, so it frees space only if it is destaged out of order.
  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, end_block / 2})));
  ASSERT_OK(run_operation(std::move(held_write)));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
  for (std::uint64_t block = 0; block < end_block; block += kStepBlockCount / 2) {
    EXPECT_EQ(read_backend_block(block), block < end_block / 2 ? 0 : 1) << "block=" << block;
    EXPECT_EQ(read_block(*owner, block), block < end_block / 2 ? 0 : 1) << "block=" << block;
  }
}

TEST_F(FullBackendTest, MisalignedDiscardPassesHeldWrites) {
  start_cluster();
  const Future<Status> held_write = write_until_held();
  BlockVolume& volume = get_guest(*owner).get_volume();
  ASSERT_OK(run_operation(volume.write_zeroes({kBlockSize + 512, 2 * kBlockSize})));
  ASSERT_OK(run_operation(volume.write_zeroes({kBlockSize, 512})));
  EXPECT_EQ(read_block(*owner, 0), 1);
  EXPECT_EQ(read_block(*owner, 1), 0);
}

TEST_F(FullBackendTest, RoundThatSucceedsAfterRefusedOneFreesNoRecord) {
  options.cache_size_bytes = 64 * kMiB;
  options.adjust_host_options = [](HostOptions& host) { host.max_round_io_count = 4; };
  start_cluster();
  while (get_status().warnings().empty()) {
    ASSERT_OK(run_operation(write_next_step()));
    ASSERT_OK(run_operation(destage_volume()));
  }
  // Rounds alternate between a new chunk, which soon finds no space, and an existing one.
  const std::uint64_t stored_end_block = end_block;
  set_backend_reachable(*owner, false);
  for (std::uint64_t block = 0; block < stored_end_block / 2; block += kStepBlockCount) {
    ASSERT_OK(run_operation(write_next_step()));
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({block, kStepBlockCount}, 1)));
  }
  const auto& round_count = get_probe_counter("host.destage_round_ended_after_failure");
  const std::uint64_t initial_count = round_count;
  set_backend_reachable(*owner, true);
  simulator->run_for(20s);
  EXPECT_GT(round_count, initial_count);

  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, stored_end_block / 2})));
  ASSERT_OK(run_operation(destage_volume()));
  for (std::uint64_t block = stored_end_block; block < end_block; block += kStepBlockCount) {
    EXPECT_EQ(read_backend_block(block), 1) << "block=" << block;
  }
}

TEST_F(FullBackendTest, DiscardThatOverlapsHeldWritesKeepsCallOrder) {
  start_cluster();
  Future<Status> earlier_write = write_until_held();
  Future<Status> discard = get_guest(*owner).discard_blocks({0, end_block});
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({end_block - 1, 1}, 2)));
  ASSERT_OK(run_operation(std::move(earlier_write)));
  ASSERT_OK(run_operation(std::move(discard)));
  EXPECT_EQ(read_block(*owner, 0), 0);
  EXPECT_EQ(read_block(*owner, end_block - 2), 0);
  EXPECT_EQ(read_block(*owner, end_block - 1), 2);
}

TEST_F(FullBackendTest, DiscardsThatFreeNothingAreBounded) {
  start_cluster();
  const Future<Status> held_write = write_until_held();
  std::uint64_t block = 0;
  while (block < end_block &&
         run_operation(get_guest(*owner).discard_blocks({block, 1}), 5s).is_ok()) {
    block += kStepBlockCount / 2;
  }
  EXPECT_GT(block, 0U);
  EXPECT_LT(block, end_block);
}

TEST_F(FullBackendTest, VolumeWithHeldWritesCanBeDeleted) {
  start_cluster();
  const Future<Status> held_write = write_until_held();
  ASSERT_OK(run_operation(detach_volume()));
  ASSERT_TRUE(run_operation(delete_volume(*cluster, kVolumeName)).is_ok());
  create_volume();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 256}, 2)));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
  EXPECT_THAT(get_status().warnings(), IsEmpty());
}

class FullBackendFaultTest : public testing::TestWithParam<std::uint64_t> {};

// Abandoned batches and early discards, among random faults, must keep every history valid.
TEST_P(FullBackendFaultTest, HistoryIsValidAndWritesResumeAfterDeletion) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  const WorkloadOptions workload{
      .size_bytes = 2 * kMiB, .worker_count = 8, .max_think_time = 400ms, .max_request_blocks = 24};
  Scenario scenario(GetParam() + 100 * (get_test_seed() - 1),
                    {.cluster = {.storage_count = 3,
                                 .cache_size_bytes = 4 * kMiB,
                                 .storage_size_bytes = 16 * kMiB,
                                 .placement = {.chunk_size_bytes = 16 * kKiB, .group_count = 8}},
                     .volumes = {workload}});
  ASSERT_OK(scenario.start_volumes());
  SimulatedCluster& cluster = scenario.get_cluster();
  Simulator& simulator = scenario.get_simulator();
  admin::v1::CreateVolumeRequest request;
  request.set_name("filler");
  request.set_size_bytes(16 * kMiB);
  request.set_paid_iops(1000);
  const auto filler =
      simulator.run_until_ready(cluster.call_manager(&Manager::create_volume, request, 10s));
  {
    ScriptedFixture::Observer observer(cluster);
    const auto object =
        simulator.run_until_ready(observer.backend->open_volume(VolumeId{filler->id()}, Epoch{1}));
    object->set_rate({.paid_iops = 100'000, .reports_no_space = true});
    const BlockRange range{0, 16 * kMiB / kBlockSize};
    const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(range.get_size_bytes()));
    ASSERT_EQ(simulator.run_until_ready(object->write({{range, data}})).get_code(),
              ErrorCode::kNoSpace);
  }
  const std::uint64_t refusal_count = get_probe_counter("backend.write_found_no_space");
  simulator.run_for(5s);

  FaultInjector injector(scenario, DataLoss::kNone);
  const Future<> deletion = delete_volume_later(cluster, "filler");
  ASSERT_OK(injector.inject_faults(12s));
  EXPECT_GT(get_probe_counter("backend.write_found_no_space"), refusal_count);
  const Status progress = scenario.verify_recovery();
  ASSERT_OK(scenario.check_histories());
  ASSERT_OK(progress);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullBackendFaultTest, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace twinblk
