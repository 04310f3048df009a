// Volumes in a cluster that the stripes of another volume have filled, or nearly filled (B8).

#include <gmock/gmock.h>

#include "backend/client/stripe_client.h"
#include "base/probe.h"
#include "metadata/placement/group_cache.h"
#include "support/cluster/scripted_fixture.h"
#include "support/faults/fault_injector.h"
#include "support/simulator/environment.h"

namespace twinblk {
namespace {

using SpacePredicate = std::function<bool(const stripe::ClusterSpace&)>;

Future<> delete_filler_later(SimulatedCluster& cluster, Duration delay) {
  co_await cluster.get_operator_loop().sleep_for(delay);
  admin::v1::DeleteVolumeRequest request;
  request.set_name("filler");
  for (bool is_deleted = false; !is_deleted;) {
    const auto response =
        co_await cluster.call_manager_with_retries(&Manager::delete_volume, request, 60s);
    is_deleted = response.is_ok();
  }
}

// Creates the volume "filler", and writes stripes of it until `is_filled` stays true.
Future<Status> fill_cluster(SimulatedCluster& cluster, SpacePredicate is_filled) {
  admin::v1::CreateVolumeRequest request;
  request.set_name("filler");
  request.set_size_bytes(64 * kMiB);
  request.set_paid_iops(1000);
  const auto filler = co_await cluster.call_manager(&Manager::create_volume, request, 10s);
  CO_RETURN_IF_ERROR(filler);
  const VolumeId volume_id{filler->id()};
  SimulatedEventLoop& loop = cluster.get_operator_loop();
  SimulatedNetwork network(cluster.get_fabric(), loop, {"filler", "manager"});
  RpcClient rpc_client(loop, network);
  ManagerClient manager_client(loop, rpc_client, cluster.get_manager_endpoints());
  const auto groups = stripe::create_group_directory(loop, rpc_client, manager_client);
  co_await groups->read_current_groups();
  stripe::StripeClient client(loop, rpc_client, *groups);
  const auto store = client.open_store(volume_id, Epoch{1});
  const std::vector pages{BlockData::from_bytes(Buffer::allocate_zeroed(256 * kKiB))};
  for (stripe::StripeId id{volume_id, Epoch{1}, stripe::WriterId{1}};; ++id.counter) {
    // A response can show space that another volume is about to free.
    for (int count = 0; is_filled(groups->get_space()); ++count) {
      if (count == 30) {
        co_return Status();
      }
      co_await loop.sleep_for(100ms);
    }
    Future<Result<stripe::StoredStripe>> write = store->write_stripe(id, pages, {});
    const Result<stripe::StoredStripe> stored = co_await write;
    CO_RETURN_IF_ERROR(stored);
    co_await loop.sleep_for(300ms);
  }
}

class FullBackendFaultTest : public testing::TestWithParam<std::uint64_t> {};

// Held writes and the discards that pass them, among random faults, must keep every history valid.
TEST_P(FullBackendFaultTest, HistoryIsValidAndWritesResumeAfterDeletion) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  const WorkloadOptions workload{
      .size_bytes = 2 * kMiB, .worker_count = 8, .max_think_time = 400ms, .max_request_blocks = 24};
  // The drives hold the three clones and the 24 MiB of images that the faults may add.
  Scenario scenario(GetParam() + 100 * (get_test_seed() - 1),
                    {.cluster = {.storage_count = 3,
                                 .cache_size_bytes = 4 * kMiB,
                                 .storage_size_bytes = 64 * kMiB},
                     .volumes = {workload}});
  ASSERT_OK(scenario.start_volumes());
  SimulatedCluster& cluster = scenario.get_cluster();
  Simulator& simulator = scenario.get_simulator();
  ASSERT_OK(simulator.run_until_ready(
      fill_cluster(cluster, [](const auto& space) { return space.host_share_bytes == 0; })));
  simulator.run_for(5s);

  ASSERT_OK(simulator.run_until_ready(cluster.wait_for_health("critical", 1s)));
  FaultInjector injector(scenario, DataLoss::kNone);
  const Future<> deletion = delete_filler_later(cluster, 10s);
  ASSERT_OK(injector.inject_faults(12s));
  const Status progress = scenario.verify_recovery();
  ASSERT_OK(scenario.check_histories());
  ASSERT_OK(progress);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullBackendFaultTest, testing::Range<std::uint64_t>(1, 9));

class NearlyFullFaultTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Three replicas, or 3+3. Stripes are small, so that random overwrites keep collection busy.
  static ScenarioOptions generate_options(RandomSource& random) {
    ScenarioOptions options{.cluster = {.storage_count = random.generate_bool(0.5) ? 3U : 6U,
                                        .cache_size_bytes = 8 * kMiB,
                                        .storage_size_bytes = 64 * kMiB,
                                        .destage_delay = 200ms}};
    options.cluster.storage_rack_count = 3;
    options.cluster.stripes.stripe_data_page_count = random.generate_bool(0.5) ? 16 : 64;
    options.volumes.assign(random.generate_between(1, 2), {.size_bytes = 2 * kMiB,
                                                           .worker_count = 4,
                                                           .max_think_time = 400ms,
                                                           .max_request_blocks = 24,
                                                           .multi_block_fraction = 0.5,
                                                           .write_fraction = 0.8,
                                                           .hot_fraction = 0.2});
    return options;
  }
};

// The allowance follows the free space, so the volumes collect throughout the faults.
TEST_P(NearlyFullFaultTest, CollectionKeepsEveryHistoryValid) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  const std::uint64_t seed = GetParam() + 100'000 * (get_test_seed() - 1);
  RandomSource random(~seed);
  Scenario scenario(seed, generate_options(random));
  SimulatedCluster& cluster = scenario.get_cluster();
  Simulator& simulator = scenario.get_simulator();
  ASSERT_OK(scenario.start_volumes());
  constexpr std::array kAllowances{0.05, 0.15, 0.4};
  const double allowance = random.choose_element(kAllowances);
  ASSERT_OK(simulator.run_until_ready(fill_cluster(
      cluster, [allowance](const auto& space) { return space.garbage_allowance <= allowance; })));

  const auto& round_count = get_probe_counter("stripe_volume.collection");
  const std::uint64_t initial_round_count = round_count;
  // The filler's last stripe can fill the cluster, which then has no garbage until its deletion.
  simulator.run_until([&] { return round_count > initial_round_count; }, 10s);
  FaultInjector injector(scenario, DataLoss::kNone);
  Future<> deletion = delete_filler_later(cluster, 14s);
  ASSERT_OK(injector.inject_faults(15s));
  RecordProperty("round_count", static_cast<int>(round_count - initial_round_count));
  Status progress = scenario.verify_recovery();
  progress = progress.is_ok() ? scenario.check_volumes() : progress;
  ASSERT_OK(scenario.check_histories());
  ASSERT_OK(progress);
  EXPECT_GT(round_count, initial_round_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NearlyFullFaultTest,
                         testing::Range<std::uint64_t>(
                             1, 1 + read_environment_integer("TWINBLK_NEARLY_FULL_SEED_COUNT", 8)),
                         testing::PrintToStringParamName());

class ReleasedVolumeTest : public ScriptedFixture {
 protected:
  static constexpr std::uint64_t kBlockCount = 2048;
  static constexpr std::uint64_t kLiveRawBytes = 3 * kBlockCount * kBlockSize;

  void start_cluster_with_garbage() {
    options.storage_count = 3;
    options.storage_size_bytes = 64 * kMiB;
    options.stripes.stripe_data_page_count = 32;
    start_cluster();
    for (const std::uint64_t count : {std::uint64_t{16}, std::uint64_t{8}}) {
      for (std::uint64_t block = 0; block < kBlockCount; block += 16) {
        ASSERT_OK(
            run_operation(get_guest(*owner).write_blocks({block, count}, count == 16 ? 1 : 2)));
      }
      ASSERT_OK(run_operation(destage_volume()));
    }
  }

  std::uint64_t check_raw_bytes() {
    admin::v1::CheckVolumeRequest request;
    request.set_name(kVolumeName);
    return run_operation(
               cluster->call_manager_with_retries(&Manager::check_volume, request, kTimeout))
        ->raw_bytes();
  }

  bool wait_for_release() {
    const auto is_released = [&] { return read_record().lease().host().empty(); };
    for (int count = 0; count < 30 && !is_released(); ++count) {
      simulator->run_for(1s);
    }
    return is_released();
  }
};

// Without a manager nothing could collect it later, and its garbage would fill the cluster.
TEST_F(ReleasedVolumeTest, DetachedVolumeIsCollectedBeforeItsRelease) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_garbage());
  ASSERT_GT(check_raw_bytes(), kLiveRawBytes * 3 / 2);
  ASSERT_OK(run_operation(detach_volume()));
  ASSERT_TRUE(wait_for_release());
  EXPECT_LT(check_raw_bytes(), kLiveRawBytes * 12 / 10);
  EXPECT_EQ(read_backend_block(kBlockCount - 9), 2);
  EXPECT_EQ(read_backend_block(kBlockCount - 8), 1);
}

TEST_F(ReleasedVolumeTest, VolumeOfADeadHostIsCollectedBeforeItsRelease) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_garbage());
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  ASSERT_TRUE(wait_for_release());
  EXPECT_LT(check_raw_bytes(), kLiveRawBytes * 12 / 10);
  EXPECT_EQ(read_backend_block(kBlockCount - 9), 2);
}

}  // namespace
}  // namespace twinblk
