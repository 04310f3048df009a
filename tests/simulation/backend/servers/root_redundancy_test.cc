// What a commit and the health `ok` say about the replicas of a root and the units of a group.

#include "base/probe.h"
#include "metadata/placement/group_table.h"
#include "server_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe::testing {
namespace {

constexpr std::uint64_t kSeedCount = 32;

class RootRedundancyTest : public ServerFixture {
 protected:
  const proto::StripeGroup& get_root_group() {
    return *get_table().find_group(record_.root_group_id);
  }
  // Returns the servers of the root's in-sync members, in the order of their racks.
  std::vector<TestServer*> list_root_servers() {
    std::vector<TestServer*> servers;
    for (const proto::GroupMember& member : get_root_group().members()) {
      if (member.state() == proto::GroupMember::IN_SYNC) {
        servers.push_back(&cluster_->get_server_of_drive(DriveId{member.drive_id()}));
      }
    }
    std::ranges::sort(servers, {}, [](const TestServer* server) { return server->record.rack(); });
    return servers;
  }
  void stop_manager() { cluster_->get_managers().front().process = nullptr; }
  void start_manager() { cluster_->start_manager(cluster_->get_managers().front()); }
};

TEST_F(RootRedundancyTest, CommitDuringADrainWaitsForASecondRack) {
  start_cluster({.server_count = 7, .controller = {.replacement_delay = 10min}});
  write_blocks({0, 1}, 7);
  const std::vector<TestServer*> servers = list_root_servers();
  cluster_->stop_server(*servers[1]);
  get_simulator().run_for(3s);
  servers[0]->record.set_is_draining(true);
  ASSERT_TRUE(poll_until([&] { return list_root_servers().size() == 3; }, 20s));
  cluster_->stop_server(*servers[2]);

  // This commit needs no stripe, so only the root can delay it.
  Future<Result<CommitState>> commit = holder_->get_volume().commit_changes({});
  EXPECT_FALSE(completes_within(commit, 10s));
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);
  cluster_->start_server(*servers[1]);
  EXPECT_TRUE(run_operation(std::move(commit)).is_ok());
  cluster_->start_server(*servers[2]);
  expect_recovery({7});
}

TEST_F(RootRedundancyTest, HealthyGroupHasTheRootOfAMemberThatMissedAJointRollback) {
  start_three_servers();
  Drives old_images = copy_drives();
  write_blocks({0, 1}, 7);
  holder_ = nullptr;
  cluster_->stop_server(get_server(2));
  old_images.erase(2);
  exchange_drives(old_images);
  get_simulator().run_for(3s);
  cluster_->start_server(get_server(2));
  ASSERT_TRUE(wait_until_healthy());

  empty_drives({2});
  EXPECT_THAT(read_on_new_host({0, 1}), ElementsAre(7));
}

TEST_F(RootRedundancyTest, OldImageReplacesItsUnitsOfAnotherIndex) {
  start_cluster({.server_count = 7});
  for (std::uint64_t block = 0; block < 4096; block += 256) {
    write_blocks({block, 256}, 7);
  }
  get_simulator().run_for(5s);
  const Drives old_image{{0, get_device(0).take_snapshot()}};
  const std::vector<UnitDescriptor> old_units = get_drive(0).list_units({}, 1000);
  const auto has_other_index = [&](const UnitDescriptor& unit) {
    const std::optional<UnitDescriptor> stored = get_drive(0).find_unit(unit.stripe_id);
    return stored && stored->unit_index != unit.unit_index;
  };
  // The servers of its rack are drained in turn.
  for (std::size_t round = 0; std::ranges::none_of(old_units, has_other_index); ++round) {
    ASSERT_LT(round, 60U);
    const std::size_t index = round % 3 * 3;
    get_server(index).record.set_is_draining(true);
    ASSERT_TRUE(poll_until([&] { return count_groups(index) == 0; }, 60s));
    get_server(index).record.set_is_draining(false);
    ASSERT_TRUE(wait_until_healthy());
  }
  const std::uint64_t replaced_count = get_probe_counter("repair.unit_of_other_index_replaced");
  exchange_drives(old_image);
  expect_recovery(Stamps(4096, 7));
  EXPECT_GT(get_probe_counter("repair.unit_of_other_index_replaced"), replaced_count);
}

TEST_F(RootRedundancyTest, HostWithAnOldTableOnSlowLinksFindsMovedUnits) {
  start_cluster({.server_count = 6});
  write_blocks({0, 1}, 7);
  cluster_->get_fabric().set_isolated("host0", true);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < 6; ++index) {
    if (!find_stamp(index, 7).empty()) {
      indexes.push_back(index);
      get_server(index).record.set_is_draining(true);
    }
  }
  ASSERT_EQ(indexes.size(), 3U);
  const auto is_drained = [this](std::size_t index) { return count_groups(index) == 0; };
  ASSERT_TRUE(poll_until([&] { return std::ranges::all_of(indexes, is_drained); }, 120s));
  stop_manager();
  cluster_->get_fabric().set_extra_latency("host0", 600ms);
  cluster_->get_fabric().heal_partitions();
  EXPECT_THAT(finish_read(start_read({0, 1}), 60s), ElementsAre(7));
}

TEST_F(RootRedundancyTest, CommitsContinueWithoutManagersAndOneKilledServer) {
  start_three_servers();
  stop_manager();
  cluster_->stop_server(get_server(0));
  Future<Status> write = start_write({0, 1}, 7);
  const Duration start_time = get_simulator().get_elapsed_time();
  completes_within(write, 20s);
  start_manager();
  expect_completion(std::move(write), 5s);
  expect_at_most(
      "stall_s",
      std::chrono::duration<double>(get_simulator().get_elapsed_time() - start_time).count(), 2,
      ExpectedFailure{.regression_limit = 22});
  cluster_->start_server(get_server(0));
  expect_recovery({7});
}

TEST_F(RootRedundancyTest, CommitsContinueUnderAVersionThatOnlyTheHolderKnows) {
  int stall_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed, .server_count = 6});
    // The manager still polls the servers, but they cannot fetch the table.
    cluster_->get_fabric().set_refusing_connections("manager0", true);
    for (const TestServer& server : cluster_->get_servers()) {
      cluster_->get_fabric().reset_connections(server.record.name(), "manager0");
    }
    const std::uint64_t version = get_root_group().version();
    list_root_servers().front()->record.set_is_draining(true);
    ASSERT_TRUE(poll_until(
        [&] { return host_->groups->find_group(record_.root_group_id)->version() > version; },
        10s));
    stop_manager();
    Future<Result<CommitState>> commit = holder_->get_volume().commit_changes({});
    EXPECT_TRUE(run_operation(std::move(commit), 5s).is_ok());
    // A stripe may go to a group whose new version the servers lack too.
    std::uint64_t stamp = 1;
    Future<Status> write = start_write({0, 1}, stamp);
    while (completes_within(write, 5s) && stamp < 5) {
      expect_completion(std::exchange(write, {}), 0s);
      write = start_write({0, 1}, ++stamp);
    }
    stall_count += write.is_ready() ? 0 : 1;
    cluster_->get_fabric().set_refusing_connections("manager0", false);
    start_manager();
    expect_completion(std::move(write), 20s);
    expect_recovery({stamp});
  }
  expect_at_most("stalled_seed_count", stall_count, 0,
                 ExpectedFailure{.regression_limit = 18, .is_deterministic = false});
}

// storage1 is one of the last two in-sync members, so no eviction ends host0's wait for it.
TEST_F(RootRedundancyTest, UnreachableJoiningMemberIsEvictedDespiteAnotherBrokenLink) {
  int stall_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed, .server_count = 3});
    const std::unique_ptr<TestClient> other_host = cluster_->create_client("host1");
    TestVolumeRecord other_record = create_test_volume(*cluster_, VolumeId{2});
    for (const char* name : {"host0", "host1", "storage0", "storage1"}) {
      cluster_->get_fabric().set_partitioned("storage2", name, true);
    }
    write_blocks({0, 1}, 7);
    cluster_->get_fabric().set_partitioned("host0", "storage1", true);
    Future<Result<CommitState>> commit = holder_->get_volume().commit_changes({});
    get_simulator().run_for(30s);

    TestHolder other_holder(*other_host, other_record);
    Future<Status> acquisition = other_holder.acquire_root();
    EXPECT_TRUE(completes_within(acquisition, 30s));
    stall_count += commit.is_ready() ? 0 : 1;
    cluster_->get_fabric().heal_partitions();
    expect_completion(std::move(acquisition), 30s);
    EXPECT_TRUE(run_operation(std::move(commit)).is_ok());
  }
  expect_at_most("stalled_seed_count", stall_count, 0,
                 ExpectedFailure{.regression_limit = 12, .is_deterministic = false});
}

TEST_F(RootRedundancyTest, TwoHostsThatEachLackOneLinkCommit) {
  start_three_servers();
  const std::unique_ptr<TestClient> other_host = cluster_->create_client("host1");
  TestVolumeRecord other_record = create_test_volume(*cluster_, VolumeId{2});
  TestHolder other_holder(*other_host, other_record);
  ASSERT_TRUE(run_operation(other_holder.acquire_root()).is_ok());
  cluster_->get_fabric().set_partitioned("host0", "storage0", true);
  cluster_->get_fabric().set_partitioned("host1", "storage1", true);
  Duration max_latency{};
  for (std::uint64_t stamp = 1; stamp <= 10; ++stamp) {
    const Duration start_time = get_simulator().get_elapsed_time();
    Future<Status> other_write = other_holder.commit_extents({make_extent({0, 1}, stamp)});
    write_blocks({0, 1}, stamp, 60s);
    expect_completion(std::move(other_write), 60s);
    max_latency = std::max(max_latency, get_simulator().get_elapsed_time() - start_time);
    get_simulator().run_for(1s);
  }
  EXPECT_LE(max_latency, 10s);
  cluster_->get_fabric().heal_partitions();
  expect_recovery({10});
}

TEST_F(RootRedundancyTest, HostThatLacksLinksToTwoRacksCommits) {
  start_cluster({.server_count = 11, .rack_count = 6});
  const std::vector<TestServer*> servers = list_root_servers();
  for (const TestServer* server : {servers[0], servers[1]}) {
    cluster_->get_fabric().set_partitioned("host0", server->record.name(), true);
  }
  write_blocks({0, 1}, 1, 15s);
  for (std::uint64_t stamp = 2; stamp <= 10; ++stamp) {
    write_blocks({0, 1}, stamp, 2s);
  }
  holder_ = nullptr;
  cluster_->stop_server(*servers[2]);
  EXPECT_THAT(read_on_new_host({0, 1}), ElementsAre(10));
}

}  // namespace
}  // namespace twinblk::stripe::testing
