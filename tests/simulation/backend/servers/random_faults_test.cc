// Overlapping random faults of servers, drives, hosts, managers and the network.

#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/probe.h"
#include "model_volume.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe::testing {
namespace {

using namespace std::chrono_literals;

constexpr int kEpisodeCount = 3;
constexpr std::size_t kMaxNodeCount = 9;
constexpr Duration kScrubInterval = 2s;
constexpr Duration kRecoveryTimeout = 90s;
constexpr std::array kCrashModes{CrashMode::kProcessKill, CrashMode::kPowerLoss,
                                 CrashMode::kDiscardUnsyncedWrites};

StripeClusterOptions generate_options(std::uint64_t seed) {
  RandomSource random(~seed);
  StripeClusterOptions options{.seed = seed};
  options.server_count = random.generate_between(3, 7);
  options.rack_count = random.generate_between(3, options.server_count);
  options.drives_per_server = random.generate_bool(0.25) ? 2 : 1;
  options.manager_count = random.generate_between(1, 2);
  options.controller.replacement_delay = random.generate_duration(0s, 4s);
  options.server.scrub_interval = kScrubInterval;
  return options;
}

class RandomFaultRun {
 public:
  // With `unmounts_drives`, any number of servers start without their mounts. Otherwise one server
  // of each episode may lose data.
  RandomFaultRun(std::uint64_t seed, bool unmounts_drives)
      : cluster_(generate_options(seed)), unmounts_drives_(unmounts_drives) {
    CHECK(cluster_.wait_until_healthy());
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index] = cluster_.create_client(fmt::format("host{}", index));
    }
    for (std::uint64_t id = 1; id <= 2; ++id) {
      volumes_.emplace_back(cluster_, VolumeId{id}, random_.generate_between(8, 160));
      volumes_.back().move_lease(*random_.choose_element(hosts_), false);
    }
  }

  Result<std::uint64_t> run_episodes();

 private:
  using Snapshots = std::vector<SimulatedDevice::Snapshot>;

  std::string choose_name();
  void wait_for_device_activity(const TestServer& node);
  void crash_node(TestServer& node);
  void crash_all_nodes();
  void inject_node_fault();
  void inject_network_fault();
  void inject_manager_fault();
  void inject_host_fault();
  void change_membership();
  void inject_data_loss();
  void toggle_mounts(TestServer& node);
  void inject_fault();
  void end_faults();
  void restart_failed_nodes();
  Status get_violation() const;
  std::string describe_draining_groups();
  Status verify_recovery();

  StripeCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  RandomSource& random_ = simulator_.get_random();
  std::array<std::unique_ptr<TestClient>, 2> hosts_;
  std::deque<ModelVolume> volumes_;
  TestServer* victim_ = nullptr;  // The node that may lose data in this episode.
  std::map<std::string, std::vector<Snapshots>> snapshots_;
  bool unmounts_drives_;
  std::set<const SimulatedDevice*> corrupt_devices_;
  std::set<std::string> known_names_;
  std::map<std::string, Snapshots> hidden_drives_;  // Unmounted, or covered by a mount.
};

std::string RandomFaultRun::choose_name() {
  switch (random_.generate_below(5)) {
    case 0:
      return random_.choose_element(cluster_.get_managers()).name;
    case 1:
      return fmt::format("host{}", random_.generate_below(hosts_.size()));
    default:
      return random_.choose_element(cluster_.get_servers()).record.name();
  }
}

// Most of the time no write is in flight, so a crash at a uniformly random time would tear none.
void RandomFaultRun::wait_for_device_activity(const TestServer& node) {
  const DeviceCounters& counters = node.devices.front()->get_counters();
  const std::uint64_t write_count = counters.write_count + random_.generate_between(1, 8);
  simulator_.run_until([&] { return counters.write_count >= write_count; }, 300ms);
  simulator_.run_for(random_.generate_duration(0us, 400us));
}

void RandomFaultRun::crash_node(TestServer& node) {
  wait_for_device_activity(node);
  cluster_.stop_server(node, random_.choose_element(kCrashModes));
}

void RandomFaultRun::crash_all_nodes() {
  wait_for_device_activity(cluster_.get_servers().front());
  for (TestServer& node : cluster_.get_servers()) {
    cluster_.stop_server(node, CrashMode::kPowerLoss);
  }
  for (TestServer& node : cluster_.get_servers()) {
    if (random_.generate_bool(0.8)) {
      cluster_.start_server(node);
    }
  }
}

void RandomFaultRun::inject_node_fault() {
  TestServer& node = random_.choose_element(cluster_.get_servers());
  SimulatedDeviceOptions& device = random_.choose_element(node.devices)->get_options();
  const std::uint64_t kind = random_.generate_below(10);
  spdlog::info("node fault kind={} node={}", kind, node.record.name());
  if (!node.process) {
    cluster_.start_server(node);
  } else if (node.process->loop.is_paused()) {
    node.process->loop.resume();
  } else if (kind < 5) {
    crash_node(node);
    if (kind < 3) {
      cluster_.start_server(node);
    }
  } else if (kind == 5) {
    crash_all_nodes();
  } else if (kind == 6) {
    node.process->loop.pause();
  } else if (kind == 7) {
    device.max_latency = random_.generate_duration(1ms, 1s);
  } else if (kind == 8) {
    device.write_error_probability = 0.05;
    device.sync_error_probability = 0.05;
  } else {
    device = {};
  }
}

void RandomFaultRun::inject_network_fault() {
  SimulatedFabric& fabric = cluster_.get_fabric();
  const std::string first = choose_name();
  const std::string second = choose_name();
  const std::uint64_t kind = random_.generate_below(7);
  spdlog::info("network fault kind={} first={} second={}", kind, first, second);
  if (kind == 0) {
    fabric.set_link_blocked(first, second, true);
  } else if (kind == 1) {
    fabric.set_partitioned(first, second, true);
  } else if (kind == 2) {
    fabric.set_isolated(first, true);
  } else if (kind == 3) {
    fabric.reset_connections(first);
  } else if (kind == 4) {
    fabric.set_extra_latency(first, random_.generate_duration(0ms, 300ms));
  } else {
    fabric.heal_partitions();
  }
}

void RandomFaultRun::inject_manager_fault() {
  TestManager& manager = random_.choose_element(cluster_.get_managers());
  const std::uint64_t kind = random_.generate_below(3);
  spdlog::info("manager fault kind={} manager={}", kind, manager.name);
  if (!manager.process) {
    cluster_.start_manager(manager);
  } else if (manager.process->loop.is_paused()) {
    manager.process->loop.resume();
  } else if (kind == 0) {
    manager.process = nullptr;
  } else if (kind == 1) {
    manager.process->loop.pause();
  } else {
    cluster_.get_metadata_server().get_options().lost_reply_probability = 0.1;
    cluster_.get_metadata_server().get_options().late_commit_probability = 0.3;
  }
}

void RandomFaultRun::inject_host_fault() {
  wait_for_device_activity(random_.choose_element(cluster_.get_servers()));
  if (random_.generate_bool(0.7)) {
    spdlog::info("moving a lease");
    TestClient& host = *random_.choose_element(hosts_);
    random_.choose_element(volumes_).move_lease(host, random_.generate_bool(0.7));
    return;
  }
  const std::uint64_t index = random_.generate_below(hosts_.size());
  spdlog::info("restarting host{}", index);
  std::vector<ModelVolume*> held_volumes;
  for (ModelVolume& volume : volumes_) {
    if (volume.release_host(*hosts_[index])) {
      held_volumes.push_back(&volume);
    }
  }
  hosts_[index] = nullptr;
  hosts_[index] = std::make_unique<TestClient>(simulator_, cluster_.get_fabric(),
                                               PeerIdentity{fmt::format("host{}", index), "host"},
                                               cluster_.list_manager_endpoints());
  for (ModelVolume* volume : held_volumes) {
    volume->move_lease(*random_.choose_element(hosts_), false);
  }
}

// Removing a silent node gives up its copies, so it does not combine with data loss on another.
void RandomFaultRun::change_membership() {
  if (cluster_.get_servers().size() < kMaxNodeCount && random_.generate_bool(0.4)) {
    spdlog::info("adding a node");
    cluster_.add_server(random_.generate_below(4));
    return;
  }
  proto::NodeRecord& record = random_.choose_element(cluster_.get_servers()).record;
  spdlog::info("draining or removing node={}", record.name());
  record.set_is_draining(!record.is_draining());
  record.set_is_removed(record.is_draining() && victim_ == nullptr && !unmounts_drives_ &&
                        random_.generate_bool(0.5));
}

void RandomFaultRun::inject_data_loss() {
  const std::uint64_t kind = random_.generate_below(6);
  spdlog::info("data loss kind={} node={}", kind, victim_->record.name());
  if (kind < 3) {
    const std::vector<Snapshots>& snapshots = snapshots_[victim_->record.name()];
    crash_node(*victim_);
    const Snapshots empty_devices(victim_->devices.size());
    const Snapshots& contents =
        kind == 0 || snapshots.empty() ? empty_devices : random_.choose_element(snapshots);
    for (std::size_t index = 0; index < contents.size(); ++index) {
      victim_->devices[index]->restore_snapshot(contents[index]);
    }
    cluster_.start_server(*victim_);
    return;
  }
  SimulatedDevice& device = *random_.choose_element(victim_->devices);
  if (kind == 3) {
    device.get_options().read_error_probability = 0.05;
    return;
  }
  corrupt_devices_.insert(&device);
  const std::vector<std::uint64_t> blocks = device.get_written_blocks();
  for (std::uint64_t count = random_.generate_between(1, 30); count > 0 && !blocks.empty();
       --count) {
    // Metadata is mostly at the start of its blocks.
    device.corrupt_bytes(random_.choose_element(blocks) * kBlockSize + random_.generate_below(160));
  }
}

void RandomFaultRun::toggle_mounts(TestServer& node) {
  spdlog::info("toggling the mounts of node={}", node.record.name());
  cluster_.stop_server(node, CrashMode::kPowerLoss);
  Snapshots& hidden = hidden_drives_[node.record.name()];
  hidden.resize(node.devices.size());
  for (std::size_t index = 0; index < hidden.size(); ++index) {
    SimulatedDevice& device = *node.devices[index];
    device.restore_snapshot(std::exchange(hidden[index], device.take_snapshot()));
  }
  node.mount_point = node.mount_point == "/" ? "/drive" : "/";
  cluster_.start_server(node);
}

void RandomFaultRun::inject_fault() {
  TestServer& node = random_.choose_element(cluster_.get_servers());
  Snapshots& snapshot = snapshots_[node.record.name()].emplace_back();
  for (const auto& device : node.devices) {
    snapshot.push_back(device->take_snapshot());
  }
  spdlog::info("time_ms={}", simulator_.get_elapsed_time() / 1ms);
  if (unmounts_drives_ && random_.generate_bool(0.4)) {
    wait_for_device_activity(node);
    const double node_fraction = random_.generate_bool(0.3) ? 1 : 0.45;
    for (TestServer& server : cluster_.get_servers()) {
      // The managers know the mount points of the servers that preceded the episode.
      if (known_names_.contains(server.record.name()) && random_.generate_bool(node_fraction)) {
        toggle_mounts(server);
      }
    }
    return;
  }
  const std::uint64_t kind = random_.generate_below(victim_ == nullptr ? 13 : 16);
  if (kind < 5) {
    inject_node_fault();
  } else if (kind < 8) {
    inject_network_fault();
  } else if (kind < 9) {
    inject_manager_fault();
  } else if (kind < 12) {
    inject_host_fault();
  } else if (kind < 13) {
    change_membership();
  } else {
    inject_data_loss();
  }
}

void RandomFaultRun::end_faults() {
  spdlog::info("time_ms={} ending faults", simulator_.get_elapsed_time() / 1ms);
  SimulatedFabric& fabric = cluster_.get_fabric();
  fabric.heal_partitions();
  cluster_.get_metadata_server().get_options() = {};
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    fabric.set_extra_latency(fmt::format("host{}", index), 0s);
  }
  for (TestManager& manager : cluster_.get_managers()) {
    fabric.set_extra_latency(manager.name, 0s);
    cluster_.start_manager(manager);
    manager.process->loop.resume();
  }
  std::set<std::string> racks;
  for (TestServer& node : cluster_.get_servers()) {
    fabric.set_extra_latency(node.record.name(), 0s);
    for (const auto& device : node.devices) {
      device->get_options() = {};
    }
    if (node.mount_point == "/") {
      toggle_mounts(node);
    }
    cluster_.start_server(node);
    node.process->loop.resume();
    node.record.set_is_removed(false);
    if (!node.record.is_draining()) {
      racks.insert(node.record.rack());
    }
  }
  for (TestServer& node : cluster_.get_servers()) {
    if (std::ssize(racks) < 3) {
      node.record.set_is_draining(false);
    }
  }
}

// Does what an operator would: restarts a server whose drive has failed, and empties the victim's
// drives if their metadata is corrupt.
void RandomFaultRun::restart_failed_nodes() {
  for (TestServer& node : cluster_.get_servers()) {
    if (!node.process->server.is_ready()) {
      continue;
    }
    const proto::StripeServerStatus status = node.get_server().create_status();
    if (std::ranges::all_of(status.drives(), &std::string::empty, &proto::DriveStatus::error)) {
      continue;
    }
    cluster_.stop_server(node);
    if (std::ranges::count(status.drives(), 0U, &proto::DriveStatus::id) > 0) {
      for (const auto& device : node.devices) {
        if (corrupt_devices_.erase(device.get()) > 0) {
          device->wipe_contents();
        }
      }
    }
    cluster_.start_server(node);
  }
}

Status RandomFaultRun::get_violation() const {
  for (const ModelVolume& volume : volumes_) {
    RETURN_IF_ERROR(volume.get_violation());
  }
  return {};
}

std::string RandomFaultRun::describe_draining_groups() {
  const GroupTable& table = cluster_.get_controller().get_table();
  std::string text;
  for (TestServer& node : cluster_.get_servers()) {
    text += fmt::format("\n{} {} drive_ids={}", node.record.name(), node.record.rack(),
                        fmt::join(cluster_.list_drives(node), ","));
    for (const DriveId drive_id : cluster_.list_drives(node)) {
      for (const GroupId group_id : table.list_groups_of_drive(drive_id)) {
        if (node.record.is_draining()) {
          text += "\n  " + table.find_group(group_id)->ShortDebugString();
        }
        const DriveStore* drive = node.get_server().find_drive(drive_id);
        if (drive == nullptr || !table.list_closed_groups().contains(group_id)) {
          continue;
        }
        for (const UnitDescriptor& unit : drive->list_group_units(group_id, {}, 4)) {
          const StripeId& id = unit.stripe_id;
          text += fmt::format("\n  unit of a closed group: volume_id={} epoch={} counter={}",
                              id.volume_id, id.epoch, id.counter);
        }
      }
    }
  }
  return text;
}

Status RandomFaultRun::verify_recovery() {
  const Duration deadline = simulator_.get_elapsed_time() + kRecoveryTimeout;
  const std::uint64_t read_count = volumes_.front().get_completed_read_count();
  for (ModelVolume& volume : volumes_) {
    volume.set_writing(false);
  }
  // The table and the health must be stable for two scrubs, which find all corruption.
  std::uint64_t table_version = 0;
  Duration stable_time = simulator_.get_elapsed_time();
  while (simulator_.get_elapsed_time() <
         stable_time + (victim_ != nullptr ? 2 * kScrubInterval : 1s)) {
    simulator_.run_for(500ms);
    restart_failed_nodes();
    RETURN_IF_ERROR(get_violation());
    const RedundancyReport report = cluster_.check_redundancy();
    const std::uint64_t version = cluster_.get_controller().get_table().get_version();
    const bool is_draining = std::ranges::any_of(cluster_.get_servers(), [&](const auto& node) {
      return node.record.is_draining() &&
             cluster_.get_managers()[0].process->controller->count_groups_on_node(
                 node.record.name());
    });
    const bool is_destaged = std::ranges::all_of(volumes_, &ModelVolume::is_destaged);
    if (std::exchange(table_version, version) != version || is_draining ||
        report.level != RedundancyLevel::kOk || !is_destaged ||
        volumes_.front().get_completed_read_count() == read_count) {
      stable_time = simulator_.get_elapsed_time();
    }
    if (stable_time > deadline) {
      return make_error(ErrorCode::kTimeout, "no recovery: is_destaged={} is_draining={} {}{}",
                        is_destaged, is_draining, fmt::join(report.problems, "; "),
                        describe_draining_groups());
    }
  }
  for (ModelVolume& volume : volumes_) {
    RETURN_IF_ERROR(volume.verify_volume());
    volume.set_writing(true);
  }
  return get_violation();
}

Result<std::uint64_t> RandomFaultRun::run_episodes() {
  simulator_.run_for(random_.generate_duration(0s, 3s));
  for (int episode = 0; episode < kEpisodeCount; ++episode) {
    for (const TestServer& node : cluster_.get_servers()) {
      if (!cluster_.list_drives(node).empty()) {
        known_names_.insert(node.record.name());
      }
    }
    victim_ = !unmounts_drives_ && random_.generate_bool(0.6)
                  ? &random_.choose_element(cluster_.get_servers())
                  : nullptr;
    const Duration max_gap = random_.generate_bool(0.5) ? 300ms : 2500ms;
    for (std::uint64_t count = random_.generate_between(1, 16); count > 0; --count) {
      inject_fault();
      simulator_.run_for(random_.generate_duration(0s, max_gap));
      RETURN_IF_ERROR(get_violation());
    }
    end_faults();
    simulator_.run_for(random_.generate_duration(0s, 1s));
    RETURN_IF_ERROR(verify_recovery());
  }
  return simulator_.get_trace_hash();
}

constexpr std::uint64_t kDefaultSeedCount = 40;
constexpr std::uint64_t kPartitionSeedCount = 4;

void expect_valid_runs(std::uint64_t first_seed, std::uint64_t seed_count, bool has_unmounts) {
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const Result<std::uint64_t> result = RandomFaultRun(seed, has_unmounts).run_episodes();
    EXPECT_TRUE(result.is_ok()) << "seed=" << seed << " has_unmounts=" << has_unmounts << ": "
                                << result.get_status().get_message();
  }
}

// The parameter is true if servers lose their mounts.
class RandomServerFaultsTest : public ::testing::TestWithParam<bool> {};

// TWINBLK_FIRST_SEED and TWINBLK_SEED_COUNT select other seeds; SPDLOG_LEVEL=info lists the faults.
TEST_P(RandomServerFaultsTest, ResultsMatchTheModelAndRedundancyReturns) {
  expect_valid_runs(read_environment_integer("TWINBLK_FIRST_SEED", 1),
                    read_environment_integer("TWINBLK_SEED_COUNT", kDefaultSeedCount), GetParam());
  for (const char* name :
       {"drive.failed", "drive.torn_unit_deleted", "drive.write_refused_for_group_version",
        "repair.released_units_erased", "repair.unit_copied", "repair.unit_decoded",
        "stripe.hedged_read_won", "stripe_placement.unlisted_drive_added",
        "stripe_root.slots_handed_over", "stripe_sweep.units_deleted",
        GetParam() ? "stripe_placement.unmounted_drive_found" : "drive.unit_damage_changed"}) {
    EXPECT_GT(get_probe_counter(name), 0U) << name;
  }
}

TEST_P(RandomServerFaultsTest, SeedReproducesItsRun) {
  EXPECT_EQ(*RandomFaultRun(7, GetParam()).run_episodes(),
            *RandomFaultRun(7, GetParam()).run_episodes());
}

// In these seeds a member of a closed group misses a deletion.
TEST(ClosedGroupTest, MissedDeletionDoesNotDelayADrain) {
  for (const std::uint64_t seed : {72U, 312U}) {
    const Status status = RandomFaultRun(seed, false).run_episodes().get_status();
    EXPECT_TRUE(status.is_ok()) << "seed=" << seed << ": " << status.get_message();
  }
}

INSTANTIATE_TEST_SUITE_P(Unmounts, RandomServerFaultsTest, ::testing::Bool());

// The same seeds in parallel tests, because one process needs up to 20 minutes for them under ASan.
// The parameter is the first seed.
class PartitionedServerFaultsTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(PartitionedServerFaultsTest, ResultsMatchTheModel) {
  for (const bool has_unmounts : {false, true}) {
    expect_valid_runs(GetParam(), kPartitionSeedCount, has_unmounts);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionedServerFaultsTest,
                         ::testing::Range<std::uint64_t>(1, 1 + kDefaultSeedCount,
                                                         kPartitionSeedCount));

}  // namespace
}  // namespace twinblk::stripe::testing
