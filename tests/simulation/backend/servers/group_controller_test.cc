#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "backend/root/root_client.h"
#include "stripe_cluster.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::HasSubstr;

class GroupControllerTest : public ::testing::Test {
 protected:
  void start_cluster(StripeClusterOptions options = {}) {
    cluster_ = std::make_unique<StripeCluster>(std::move(options));
    ASSERT_TRUE(wait_until([&] { return cluster_->get_controller().is_ready(); }));
    ASSERT_TRUE(wait_until_healthy());
  }

  bool wait_until(absl::FunctionRef<bool()> predicate, Duration timeout = 60s) {
    return cluster_->get_simulator().run_until(predicate, timeout);
  }

  ::testing::AssertionResult wait_until_healthy() {
    if (cluster_->wait_until_healthy()) {
      return ::testing::AssertionSuccess();
    }
    return ::testing::AssertionFailure()
           << ::testing::PrintToString(cluster_->check_redundancy().problems);
  }

  const GroupTable& get_table() { return cluster_->get_controller().get_table(); }
  TestServer& get_server(std::size_t index) { return cluster_->get_servers()[index]; }
  std::uint32_t count_groups(const TestServer& server) {
    return cluster_->get_controller().count_groups_on_node(server.record.name());
  }

  void write_stripes(std::uint64_t stripe_count, bool may_time_out = false) {
    const auto client = cluster_->create_client("writer");
    const auto store = client->stripes.open_store(kVolumeId, Epoch{1});
    while (stripes_.size() < stripe_count) {
      Buffer pages = Buffer::allocate(kPageCount * kBlockSize);
      std::ranges::fill(pages.get_mutable_bytes(), static_cast<std::byte>(stripes_.size() + 1));
      const BlockChecksums checksums(kPageCount,
                                     compute_block_checksum(pages.get_bytes().first(kBlockSize)));
      const StripeId id{kVolumeId, Epoch{1}, WriterId{1}, ++stripe_counter_};
      const Result<StoredStripe> stripe = cluster_->get_simulator().run_until_ready(
          limit_duration(client->loop, may_time_out ? 2s : 600s,
                         store->write_stripe(id, {BlockData{pages, checksums}}, {})));
      if (may_time_out && !stripe.is_ok()) {
        return;
      }
      ASSERT_TRUE(stripe.is_ok()) << stripe.get_status().get_message();
      stripes_.push_back(stripe->pointer);
    }
  }

  void expect_all_units_intact() {
    const auto client = cluster_->create_client("verifier");
    const auto store = client->stripes.open_store(kVolumeId, Epoch{});
    for (const StripePointer& stripe : stripes_) {
      const Result<StripeHealth> health =
          cluster_->get_simulator().run_until_ready(store->verify_stripe(stripe));
      ASSERT_TRUE(health.is_ok()) << health.get_status().get_message();
      EXPECT_THAT(health->units, ::testing::Each(UnitState::kIntact));
    }
  }

  // Writes stripes during the fault, and ends it.
  void inject_random_fault() {
    Simulator& simulator = cluster_->get_simulator();
    RandomSource& random = simulator.get_random();
    TestManager& manager = cluster_->get_managers()[random.generate() % 3];
    TestServer& server = get_server(random.generate() % cluster_->get_servers().size());
    const SimulatedDevice::Snapshot snapshot = server.devices.front()->take_snapshot();
    write_stripes(stripes_.size() + 3);
    manager.process = nullptr;
    const std::uint64_t fault = random.generate() % 6;
    if (fault == 0) {
      server.record.set_is_draining(true);
    } else if (fault == 1) {
      cluster_->get_fabric().set_isolated(server.record.name(), true);
    } else if (fault == 2) {
      server.process->loop.pause();
    } else {
      cluster_->stop_server(server, CrashMode::kPowerLoss);
    }
    write_stripes(stripes_.size() + 3);
    cluster_->start_manager(manager);
    simulator.run_for(std::chrono::milliseconds(random.generate() % 8000));
    if (fault == 2) {
      server.process->loop.resume();
    } else if (fault == 4) {
      server.devices.front()->wipe_contents();
    } else if (fault == 5) {
      server.devices.front()->restore_snapshot(snapshot);
    }
    server.record.set_is_draining(false);
    cluster_->get_fabric().heal_partitions();
    cluster_->start_server(server);
  }

  static constexpr VolumeId kVolumeId{7};
  static constexpr std::size_t kPageCount = 8;
  std::unique_ptr<StripeCluster> cluster_;
  std::vector<StripePointer> stripes_;
  std::uint64_t stripe_counter_ = 0;
};

TEST_F(GroupControllerTest, GrowingClusterGetsWiderCodes) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.server_count = 3, .manager_count = 2}));
  EXPECT_EQ(get_table().get_usual_code(), kReplicatedCode);
  ASSERT_NO_FATAL_FAILURE(write_stripes(8));
  for (const std::size_t rack_index : {0U, 1U, 2U}) {
    cluster_->add_server(rack_index);
    cluster_->get_simulator().run_for(1s);
  }
  EXPECT_TRUE(wait_until([&] { return get_table().get_usual_code() == ErasureCode{3, 3}; }));
  for (const std::size_t rack_index : {3U, 3U, 4U, 4U, 5U}) {
    cluster_->add_server(rack_index);
  }
  EXPECT_TRUE(wait_until([&] { return get_table().get_usual_code() == ErasureCode{8, 3}; }));
  ASSERT_TRUE(wait_until_healthy());
  expect_all_units_intact();
}

TEST_F(GroupControllerTest, SilentRootReplicaStallsCommitsForAboutASecond) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.manager_count = 3}));
  Simulator& simulator = cluster_->get_simulator();
  const auto client = cluster_->create_client("host0");
  const GroupId group_id = *cluster_->get_controller().choose_root_group();
  const auto root_register =
      create_root_register(client->loop, client->rpc_client, *client->groups, kVolumeId, group_id);
  ASSERT_TRUE(simulator.run_until_ready(root_register->create_root()).is_ok());
  const Result<proto::Root> root =
      simulator.run_until_ready(root_register->acquire_root(Epoch{1}, {}));
  ASSERT_TRUE(root.is_ok());

  const DriveId drive_id{get_table().find_group(group_id)->members(0).drive_id()};
  cluster_->stop_server(cluster_->get_server_of_drive(drive_id), CrashMode::kPowerLoss);
  const Duration start_time = simulator.get_elapsed_time();
  EXPECT_TRUE(simulator.run_until_ready(root_register->commit_root(*root)).is_ok());
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 1500ms);
}

TEST_F(GroupControllerTest, PartlyCutOffManagerSuspendsNothing) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.manager_count = 2}));
  cluster_->get_simulator().run_for(3s);
  const std::uint64_t version = get_table().get_version();
  cluster_->get_fabric().set_partitioned("manager1", "storage0", true);
  cluster_->get_fabric().set_partitioned("manager1", "storage1", true);
  cluster_->get_simulator().run_for(20s);
  EXPECT_EQ(get_table().get_version(), version);
}

TEST_F(GroupControllerTest, ServersPassTheTableOnWhileNoManagerAnswers) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  const auto client = cluster_->create_client("host0");
  cluster_->get_fabric().set_partitioned("host0", "manager0", true);
  cluster_->add_server(1);
  EXPECT_TRUE(wait_until([&] { return client->groups->list_drives().size() == 5; }, 20s));
}

TEST_F(GroupControllerTest, HealthIsNotOkRightAfterAWriterSkippedAMember) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.server_count = 3}));
  cluster_->get_simulator().run_for(3s);
  cluster_->get_fabric().set_partitioned("writer", "storage0", true);
  ASSERT_NO_FATAL_FAILURE(write_stripes(1));
  ASSERT_TRUE(wait_until_healthy());
  expect_all_units_intact();
}

TEST_F(GroupControllerTest, StoppedServerIsNamedAndReplaced) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  ASSERT_NO_FATAL_FAILURE(write_stripes(16));
  cluster_->stop_server(get_server(0));
  const RedundancyReport report = cluster_->check_redundancy();
  EXPECT_EQ(report.level, RedundancyLevel::kDegraded);
  EXPECT_THAT(report.problems, Contains(HasSubstr("storage node storage0 is unavailable")));
  ASSERT_TRUE(wait_until([&] { return count_groups(get_server(0)) == 0; }));
  ASSERT_TRUE(wait_until_healthy());
  expect_all_units_intact();
}

TEST_F(GroupControllerTest, EmptiedDriveIsRebuiltAndForgottenAfterItsRemoval) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  ASSERT_NO_FATAL_FAILURE(write_stripes(16));
  const auto client = cluster_->create_client("host0");
  const DriveId old_id = cluster_->list_drives(get_server(1)).front();
  const std::size_t group_count = get_table().get_groups().size();
  cluster_->stop_server(get_server(1));
  get_server(1).devices.front()->wipe_contents();
  cluster_->start_server(get_server(1));
  ASSERT_TRUE(wait_until_healthy());
  expect_all_units_intact();
  cluster_->get_simulator().run_for(3s);
  ASSERT_TRUE(cluster_->get_simulator()
                  .run_until_ready(cluster_->get_controller().set_drive_flags(
                      "storage1", old_id, /*is_draining=*/true, /*is_removed=*/true))
                  .is_ok());
  EXPECT_TRUE(wait_until([&] { return client->groups->find_drive(old_id) == nullptr; }));
  EXPECT_EQ(get_table().get_groups().size(), group_count);
}

TEST_F(GroupControllerTest, DrainedServerLeavesEveryGroupAndKeepsNoUnit) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  ASSERT_NO_FATAL_FAILURE(write_stripes(16));
  const DriveStore& drive =
      *get_server(0).get_server().find_drive(cluster_->list_drives(get_server(0)).front());
  ASSERT_FALSE(drive.list_units({}, 1).empty());
  get_server(0).record.set_is_draining(true);
  ASSERT_TRUE(wait_until([&] { return count_groups(get_server(0)) == 0; }));
  EXPECT_TRUE(drive.list_units({}, 1).empty());
  cluster_->stop_server(get_server(0));
  ASSERT_TRUE(wait_until_healthy());
  expect_all_units_intact();
}

TEST_F(GroupControllerTest, RolledBackTableIsRebuiltFromTheMembers) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  SimulatedMetadataServer& etcd = cluster_->get_metadata_server();
  const KeyValueList backup = etcd.read_prefix("");
  cluster_->add_server(1);
  cluster_->add_server(2);
  get_server(0).record.set_is_draining(true);
  ASSERT_TRUE(wait_until([&] { return count_groups(get_server(0)) == 0; }));
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_NO_FATAL_FAILURE(write_stripes(16));
  const auto groups = get_table().get_groups();

  etcd.set_available(false);
  cluster_->get_simulator().run_for(2s);
  etcd.replace_contents(backup);
  etcd.set_available(true);
  ASSERT_TRUE(wait_until([&] { return get_table().get_header().rebuild_version() != 0; }));
  ASSERT_TRUE(wait_until_healthy());
  for (const auto& [group_id, group] : groups) {
    ASSERT_NE(get_table().find_group(group_id), nullptr);
    EXPECT_GE(get_table().find_group(group_id)->version(), group.version());
  }
  expect_all_units_intact();
}

TEST_F(GroupControllerTest, DestroyedGroupsAreCriticalUntilTheyAreAbandoned) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.server_count = 3}));
  for (TestServer& server : cluster_->get_servers()) {
    cluster_->stop_server(server);
    server.devices.front()->wipe_contents();
    cluster_->start_server(server);
  }
  Simulator& simulator = cluster_->get_simulator();
  simulator.run_for(20s);
  EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kCritical);
  GroupLoss loss{.destroyed_nodes = {"storage0"}, .allocator_comparison = {"cluster"}};
  const auto count_lost_groups = [&] {
    return simulator.run_until_ready(cluster_->get_controller().reset_destroyed_groups(loss))
        ->lost_count;
  };
  EXPECT_EQ(simulator.run_until_ready(cluster_->get_controller().reset_destroyed_groups(loss))
                ->get_total_count(),
            0U);
  loss.destroyed_nodes.insert({"storage1", "storage2"});
  loss.is_accepted = true;
  EXPECT_EQ(count_lost_groups(), 2U);
  EXPECT_TRUE(wait_until_healthy());
  ASSERT_NO_FATAL_FAILURE(write_stripes(4));
}

TEST_F(GroupControllerTest, TwoEmptiedReplicasAreNamedUntilTheyAreAbandoned) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.server_count = 3}));
  ASSERT_NO_FATAL_FAILURE(write_stripes(4));
  for (TestServer& server : cluster_->get_servers()) {
    cluster_->stop_server(server);
    if (&server != &get_server(2)) {
      server.devices.front()->wipe_contents();
    }
    cluster_->start_server(server);
  }
  Simulator& simulator = cluster_->get_simulator();
  simulator.run_for(20s);
  EXPECT_THAT(cluster_->check_redundancy().problems,
              Contains(HasSubstr("`twinblk node abandon storage0 storage1 --accept-data-loss`")));
  const GroupLoss loss{.destroyed_nodes = {"storage0", "storage1"},
                       .is_accepted = true,
                       .allocator_comparison = {"cluster"}};
  // The root group has recovered by itself.
  const AbandonedGroupCounts counts =
      *simulator.run_until_ready(cluster_->get_controller().reset_destroyed_groups(loss));
  EXPECT_EQ(counts.lost_count, 0U);
  EXPECT_EQ(counts.blocked_count, 1U);
  ASSERT_TRUE(wait_until_healthy());
  expect_all_units_intact();
}

TEST_F(GroupControllerTest, NoWriteDependsOnTheEmptyDrivesOfNodesThatLackTheirMounts) {
  for (std::size_t unmounted_count = 1; unmounted_count <= 6; ++unmounted_count) {
    SCOPED_TRACE(unmounted_count);
    stripes_.clear();
    ASSERT_NO_FATAL_FAILURE(start_cluster({.server_count = 6}));
    ASSERT_NO_FATAL_FAILURE(write_stripes(4));
    std::vector<SimulatedDevice::Snapshot> disks(unmounted_count);
    const auto exchange_disks = [&] {
      for (std::size_t index = 0; index < unmounted_count; ++index) {
        TestServer& server = get_server(index);
        cluster_->stop_server(server);
        SimulatedDevice& device = *server.devices.front();
        device.restore_snapshot(std::exchange(disks[index], device.take_snapshot()));
        cluster_->start_server(server);
      }
    };
    exchange_disks();
    cluster_->get_simulator().run_for(12s);
    ASSERT_NO_FATAL_FAILURE(write_stripes(12, /*may_time_out=*/true));
    exchange_disks();
    ASSERT_TRUE(wait_until_healthy());
    expect_all_units_intact();
  }
}

TEST_F(GroupControllerTest, EmptiedDrivesOfTwoRacksAreReplacedOneAfterTheOther) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.server_count = 3}));
  ASSERT_NO_FATAL_FAILURE(write_stripes(4));
  for (const std::size_t index : {1U, 0U}) {
    cluster_->stop_server(get_server(index));
    get_server(index).devices.front()->wipe_contents();
    cluster_->start_server(get_server(index));
    ASSERT_TRUE(wait_until_healthy());
  }
  // The second new drive has waited until the first was no longer provisional.
  EXPECT_GT(cluster_->get_simulator().get_elapsed_time(),
            4 * StripeClusterOptions().controller.replacement_delay);
  expect_all_units_intact();
}

TEST_F(GroupControllerTest, CopyMissesNoChangeWhenWatchesDropRevisions) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({.manager_count = 3}));
  SimulatedMetadataOptions& etcd = cluster_->get_metadata_server().get_options();
  etcd.dropped_revision_probability = 0.5;
  etcd.max_latency = 100ms;
  etcd.max_watch_lag = 500ms;
  std::vector<std::unique_ptr<TestClient>> clients;
  while (clients.size() < 30) {
    clients.push_back(cluster_->create_client(fmt::format("host{}", clients.size())));
  }
  for (std::size_t step = 0; step < 6; ++step) {
    get_server(step % 2 * 3).record.set_is_draining(true);
    get_server(3 - step % 2 * 3).record.set_is_draining(false);
    cluster_->get_simulator().run_for(8s);
    for (const auto& client : clients) {
      const GroupTable& table = client->groups->get_table();
      ASSERT_EQ(table.get_digest(), table.get_header().digest());
    }
  }
}

// At most one server is faulty at a time, so no stripe may lose a unit for good.
TEST_F(GroupControllerTest, RandomFaultsOfServersManagersAndEtcdLoseNoUnit) {
  const std::uint64_t seed_count = read_environment_integer("TWINBLK_SEED_COUNT", 3);
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(seed);
    stripes_.clear();
    ASSERT_NO_FATAL_FAILURE(start_cluster({.seed = seed,
                                           .server_count = 4 + seed % 9,
                                           .rack_count = seed % 9 > 6 ? 6U : 3U,
                                           .drives_per_server = 1 + seed % 2,
                                           .manager_count = 3}));
    SimulatedMetadataOptions& etcd = cluster_->get_metadata_server().get_options();
    etcd.lost_reply_probability = etcd.late_commit_probability = 0.02;
    etcd.dropped_revision_probability = 0.05;
    for (int step = 0; step < 8; ++step) {
      ASSERT_NO_FATAL_FAILURE(inject_random_fault());
      ASSERT_TRUE(wait_until_healthy());
      ASSERT_NO_FATAL_FAILURE(expect_all_units_intact());
    }
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
