// Reads, writes and rebuilds while a server is dead, slow or cut off.

#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

class ServerFailureTest : public ServerFixture {
 protected:
  static constexpr BlockRange kRange{0, 512};

  // Checks the stalls of reads and writes after a fault of storage0, for 30 s.
  void expect_service_after(absl::FunctionRef<void()> inject_fault) {
    start_cluster({});
    write_stripes(32, 16);
    inject_fault();
    for (std::uint64_t block = 0; block < kRange.count; block += 16) {
      EXPECT_THAT(finish_read(start_read({block, 1}), 300ms), ElementsAre(7));
    }
    while (get_simulator().get_elapsed_time() < 30s && !HasFailure()) {
      write_blocks({0, 16}, ++stamp_, 3s);
      get_simulator().run_for(200ms);
    }
  }

  void expect_replacement_after(absl::FunctionRef<void()> inject_fault) {
    expect_service_after(inject_fault);
    EXPECT_TRUE(
        poll_until([&] { return count_groups(0) == 0; }, 60s - get_simulator().get_elapsed_time()));
    // The health names a failed drive until an operator removes it.
    get_server(0).record.set_is_removed(get_device(0).get_options().read_error_probability > 0);
    expect_recovery(Stamps(16, stamp_));
  }

  void write_stripes(std::uint64_t stripe_count, std::uint32_t page_count) {
    record_.stripe_data_page_count = page_count;
    ASSERT_TRUE(take_new_lease().is_ok());
    write_blocks({0, stripe_count * page_count}, 7);
    get_simulator().run_for(1s);
  }

  std::uint64_t stamp_ = 7;
};

TEST_F(ServerFailureTest, KilledServerIsReplaced) {
  expect_replacement_after([this] { cluster_->stop_server(get_server(0)); });
}

TEST_F(ServerFailureTest, PausedServerIsReplaced) {
  expect_replacement_after([this] { get_server(0).process->loop.pause(); });
}

TEST_F(ServerFailureTest, SlowDriveIsReplaced) {
  expect_replacement_after([this] { set_latency(0, 2s); });
}

TEST_F(ServerFailureTest, FailedDriveIsReplaced) {
  expect_replacement_after([this] {
    get_device(0).get_options() = {.read_error_probability = 1, .sync_error_probability = 1};
  });
}

TEST_F(ServerFailureTest, ServerWhoseRegistrationIsRefusedIsReplaced) {
  expect_replacement_after([this] {
    get_server(0).is_registration_refused = true;
    exchange_drives({{0, get_device(0).take_snapshot()}});
  });
}

TEST_F(ServerFailureTest, ServerThatOnlyTheHostCannotReachGetsItsUnitsFromItsPeers) {
  expect_service_after(
      [this] { cluster_->get_fabric().set_link_blocked("host0", "storage1", true); });
  expect_recovery(Stamps(16, stamp_));
}

TEST_F(ServerFailureTest, HungDriveIsReplacedWithoutAnyWrite) {
  start_cluster({});
  write_stripes(32, 16);
  set_latency(0, 1h);
  EXPECT_EQ(read_blocks(kRange), Stamps(kRange.count, 7));
  get_simulator().run_for(20s);
  EXPECT_EQ(count_groups(0), 0U);
}

TEST_F(ServerFailureTest, HungDriveIsEvictedAlthoughItRefusedAnOutdatedVersion) {
  start_three_servers();
  cluster_->get_fabric().set_isolated("host0", true);
  restart_running_servers();
  ASSERT_TRUE(wait_until_healthy());
  cluster_->get_fabric().heal_partitions();
  set_latency(1, 1h);
  write_blocks({0, 1}, 7, 3s);
}

TEST_F(ServerFailureTest, SlowDriveIsReadmittedOnlyOnceItIsFast) {
  start_three_servers();
  get_device(0).get_options() = {.min_latency = 1s, .max_latency = 2s};
  write_blocks({0, 16}, 7);
  while (get_simulator().get_elapsed_time() < 120s && !HasFailure()) {
    write_blocks({0, 16}, 8, 100ms);
    get_simulator().run_for(500ms);
  }
  get_device(0).get_options() = {};
  EXPECT_TRUE(wait_until_healthy(10s));
  expect_recovery(Stamps(16, 8));
}

TEST_F(ServerFailureTest, PauseDuringACommitRoundDoesNotMakeTheDriveSeemSlow) {
  start_three_servers();
  const std::uint64_t write_count = get_device(0).get_counters().write_count;
  Future<Status> write = start_write({0, 1}, 7);
  ASSERT_TRUE(get_simulator().run_until(
      [&] { return get_device(0).get_counters().write_count > write_count; }, 1s));
  get_server(0).process->loop.pause();
  get_simulator().run_for(600ms);
  get_server(0).process->loop.resume();
  expect_completion(std::move(write), 1s);
  EXPECT_LT(get_drive_status(0).operation_time_us(), 20'000U);
}

TEST_F(ServerFailureTest, SlowDriveDuringRebuildDelaysWritesOnlyUntilItsEviction) {
  start_cluster({});
  write_stripes(512, 16);
  get_device(3).get_options().service_time = 10ms;
  cluster_->stop_server(get_server(0));
  get_server(0).record.set_is_draining(true);
  get_simulator().run_for(1s);
  set_latency(1, 20s);
  write_blocks({0, 16}, 8, 4s);
  EXPECT_GT(count_groups(0), 0U);
}

TEST_F(ServerFailureTest, ReturningServerCopiesOnlyTheUnitsThatItMissed) {
  start_three_servers();
  write_blocks(kRange, 7);
  cluster_->stop_server(get_server(0));
  write_blocks({0, 1}, 8);
  cluster_->start_server(get_server(0));
  ASSERT_TRUE(wait_until_healthy(2s));
  // The block, and the page with its summary and commit record.
  EXPECT_EQ(get_drive_status(0).copied_bytes(), 2 * kBlockSize);
  expect_recovery({8, 7});
}

TEST_F(ServerFailureTest, WriteWaitsForASecondServer) {
  start_three_servers();
  cluster_->stop_server(get_server(0));
  write_blocks({0, 1}, 7);
  cluster_->stop_server(get_server(1));
  Future<Status> write = start_write({0, 1}, 8);
  EXPECT_FALSE(completes_within(write, 30s));
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);
  cluster_->start_server(get_server(0));
  expect_completion(std::move(write), 5s);
  EXPECT_FALSE(find_stamp(0, 8).empty());
}

TEST_F(ServerFailureTest, NewVolumeUsesNewServersBeforeThoseOfTwoFailedRacksAreReplaced) {
  start_cluster({.server_count = 3, .controller = {.replacement_delay = 10min}});
  for (const std::size_t index : {1U, 2U}) {
    cluster_->stop_server(get_server(index));
  }
  get_simulator().run_for(3s);
  ASSERT_FALSE(cluster_->get_controller().choose_root_group().is_ok());
  for (const std::size_t rack_index : {1U, 2U}) {
    cluster_->add_server(rack_index);
  }
  get_simulator().run_for(3s);
  ASSERT_TRUE(cluster_->get_controller().choose_root_group().is_ok());
  const std::size_t group_count = get_table().get_groups().size();
  open_new_volume(VolumeId{2});
  write_blocks({0, 1}, 7);
  EXPECT_THAT(read_on_new_host({0, 1}), ElementsAre(7));
  get_simulator().run_for(3s);
  EXPECT_EQ(get_table().get_groups().size(), group_count);
}

TEST_F(ServerFailureTest, PowerLossWithOneServerStayingDownRecovers) {
  start_three_servers();
  write_blocks(kRange, 7);
  Future<Status> write = start_write({0, 16}, 8);
  const std::uint64_t write_count = get_device(0).get_counters().write_count;
  get_simulator().run_until([&] { return get_device(0).get_counters().write_count > write_count; });
  cluster_->stop_server(get_server(2), CrashMode::kPowerLoss);
  restart_running_servers(CrashMode::kPowerLoss);
  expect_completion(std::move(write), 10s);
  EXPECT_THAT(read_on_new_host({15, 2}), ElementsAre(8, 7));
}

TEST_F(ServerFailureTest, RemovalOfASilentServerLetsTheLastReplicaServe) {
  start_three_servers();
  cluster_->stop_server(get_server(0));
  write_blocks({0, 1}, 7);
  cluster_->stop_server(get_server(1));
  restart_running_servers();
  get_server(1).record.set_is_removed(true);
  EXPECT_THAT(read_blocks({0, 1}), ElementsAre(7));
  Future<Status> write = start_write({0, 1}, 8);
  EXPECT_FALSE(completes_within(write, 10s));
  cluster_->start_server(get_server(0));
  expect_completion(std::move(write), 10s);
}

TEST_F(ServerFailureTest, HostWithOutdatedGroupsContinuesWithoutManagers) {
  start_cluster({});
  write_stripes(32, 16);
  host_->loop.pause();
  get_server(0).record.set_is_draining(true);
  get_simulator().run_for(5s);
  ASSERT_EQ(count_groups(0), 0U);
  cluster_->get_managers().front().process = nullptr;
  host_->loop.resume();
  for (std::uint64_t stamp = 8; stamp < 12; ++stamp) {
    write_blocks(kRange, stamp, 100ms);
    EXPECT_EQ(read_blocks(kRange), Stamps(kRange.count, stamp));
    get_simulator().run_for(5min);
  }
}

TEST_F(ServerFailureTest, ReadsLeaveAHungDriveWhateverTheEarlierLatency) {
  start_three_servers();
  write_stripes(30, 16);
  for (std::size_t index = 0; index < 3; ++index) {
    set_latency(index, 600ms);
  }
  ASSERT_EQ(read_blocks({0, 480}), Stamps(480, 7));
  set_latency(0, 1h);
  get_device(1).get_options() = get_device(2).get_options() = {};
  get_simulator().run_for(3s);  // The host no longer avoids any drive.
  EXPECT_EQ(finish_read(start_read({0, 480}), 1100ms), Stamps(480, 7));
}

TEST_F(ServerFailureTest, ReadCompletesIfEveryDriveTakesSeconds) {
  start_three_servers();
  write_blocks({0, 1}, 7);
  for (std::size_t index = 0; index < 3; ++index) {
    set_latency(index, 8s);
  }
  EXPECT_THAT(finish_read(start_read({0, 1}), 10s), ElementsAre(7));
}

TEST_F(ServerFailureTest, NewHolderDoesNotWaitForARebuild) {
  start_cluster({});
  write_stripes(128, 64);
  get_device(3).get_options().service_time = 10ms;
  cluster_->stop_server(get_server(0));
  get_server(0).record.set_is_draining(true);
  get_simulator().run_for(1s);
  restart_running_servers();
  ASSERT_TRUE(take_new_lease(4s).is_ok());
  EXPECT_EQ(finish_read(start_read(kRange), 500ms), Stamps(kRange.count, 7));
  EXPECT_GT(count_groups(0), 0U);
}

// storage0 has missed every stripe.
class SlowSourceTest : public ServerFailureTest {
 protected:
  void write_without_first_server(std::uint64_t stripe_count, std::uint32_t page_count) {
    start_cluster({.server_count = 3, .drive_size_bytes = kGiB});
    cluster_->stop_server(get_server(0));
    write_stripes(stripe_count, page_count);
  }

  bool copies_within(std::uint64_t size_bytes, Duration timeout) {
    cluster_->start_server(get_server(0));
    return completes_within(get_server(0).process->server, 1s) &&
           poll_until([&] { return get_drive_status(0).copied_bytes() >= size_bytes; }, timeout);
  }
};

// Reading the units takes 33 s.
TEST_F(SlowSourceTest, RebuildCompletesFromASlowSource) {
  write_without_first_server(16, 1024);
  get_device(2).get_options().service_time = 8ms;
  cluster_->stop_server(get_server(1));
  EXPECT_TRUE(copies_within(64 * kMiB, 75s));
}

TEST_F(SlowSourceTest, RebuildCompletesFromASourceWhoseReadsTakeSeconds) {
  write_without_first_server(1, 16);
  set_latency(2, 8s);
  cluster_->stop_server(get_server(1));
  EXPECT_TRUE(copies_within(16 * kBlockSize, 30s));
}

TEST_F(SlowSourceTest, RebuildLeavesAHungSource) {
  write_without_first_server(256, 16);
  set_latency(2, 1h);
  cluster_->get_fabric().set_partitioned("storage0", "storage1", true);
  ASSERT_FALSE(copies_within(1, 10s));
  cluster_->get_fabric().heal_partitions();
  EXPECT_TRUE(copies_within(16 * kMiB, 15s));
}

TEST_F(SlowSourceTest, SlowSourceDoesNotStopCopiesFromAnother) {
  write_without_first_server(128, 16);
  set_latency(2, 4s);
  EXPECT_TRUE(copies_within(kMiB, 3600ms));
}

}  // namespace
}  // namespace twinblk::stripe::testing
