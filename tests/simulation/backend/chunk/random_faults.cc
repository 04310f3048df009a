#include "random_faults.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <array>

#include "device_exchanger.h"
#include "model_volume.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

constexpr int kEpisodeCount = 3;
constexpr std::size_t kMaxNodeCount = 7;
constexpr Duration kScrubInterval = 2s;
constexpr Duration kRecoveryTimeout = 90s;
constexpr std::array kCrashModes{CrashMode::kProcessKill, CrashMode::kPowerLoss,
                                 CrashMode::kDiscardUnsyncedWrites};

BackendClusterOptions generate_options(std::uint64_t seed) {
  RandomSource random(~seed);
  BackendClusterOptions options{.seed = seed};
  options.node_count = random.generate_between(3, 5);
  options.rack_count = random.generate_between(3, options.node_count);
  options.shard_count = random.generate_bool(0.25) ? 2 : 1;
  options.manager_count = random.generate_between(1, 2);
  // The largest chunks have tables of several pages, and need several messages.
  options.placement.chunk_size_bytes = 16 * kKiB << random.generate_below(4);
  if (random.generate_bool(0.1)) {
    options.placement.chunk_size_bytes = 2 * kMiB;
  }
  options.placement.group_count = static_cast<std::uint32_t>(random.generate_between(1, 8));
  options.placement.replacement_delay = random.generate_duration(0s, 4s);
  options.storage.scrub_interval = kScrubInterval;
  options.storage.table_cache_bytes = kBlockSize << random.generate_below(9);
  return options;
}

class RandomFaultRun {
 public:
  RandomFaultRun(std::uint64_t seed, DeviceFaults device_faults)
      : cluster_(generate_options(seed)) {
    if (device_faults == DeviceFaults::kAnyNodesExchangeDevices) {
      exchanger_.emplace(cluster_);
    }
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index] = cluster_.create_host(fmt::format("host{}", index));
    }
    const bool has_large_chunks = cluster_.get_options().placement.chunk_size_bytes > kMiB;
    for (std::uint64_t id = 1; id <= 2; ++id) {
      volumes_.emplace_back(cluster_, VolumeId{id},
                            random_.generate_between(8, has_large_chunks ? 600 : 160));
      volumes_.back().move_lease(*random_.choose_element(hosts_), false);
    }
  }

  Result<std::uint64_t> run_episodes();

 private:
  using Snapshots = std::vector<SimulatedDevice::Snapshot>;

  std::string choose_name();
  void wait_for_device_activity(const TestStorageNode& node);
  void crash_node(TestStorageNode& node);
  void crash_all_nodes();
  void inject_node_fault();
  void inject_network_fault();
  void inject_manager_fault();
  void inject_host_fault();
  void change_membership();
  void inject_data_loss();
  void inject_fault();
  void end_faults();
  void restart_failed_nodes();
  Status get_violation() const;
  Status verify_recovery();

  BackendCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  RandomSource& random_ = simulator_.get_random();
  std::array<std::unique_ptr<TestHost>, 2> hosts_;
  std::deque<ModelVolume> volumes_;
  TestStorageNode* victim_ = nullptr;  // The node that may lose data in this episode.
  std::map<std::string, std::vector<Snapshots>> snapshots_;
  std::optional<DeviceExchanger> exchanger_;
};

std::string RandomFaultRun::choose_name() {
  switch (random_.generate_below(5)) {
    case 0:
      return random_.choose_element(cluster_.get_managers()).name;
    case 1:
      return fmt::format("host{}", random_.generate_below(hosts_.size()));
    default:
      return random_.choose_element(cluster_.get_nodes()).record.name();
  }
}

// Most of the time no write is in flight, so a crash at a uniformly random time would tear none.
void RandomFaultRun::wait_for_device_activity(const TestStorageNode& node) {
  const DeviceCounters& counters = node.devices.front()->get_counters();
  const std::uint64_t write_count = counters.write_count + random_.generate_between(1, 8);
  simulator_.run_until([&] { return counters.write_count >= write_count; }, 300ms);
  simulator_.run_for(random_.generate_duration(0us, 400us));
}

void RandomFaultRun::crash_node(TestStorageNode& node) {
  wait_for_device_activity(node);
  cluster_.stop_node(node, random_.choose_element(kCrashModes));
}

void RandomFaultRun::crash_all_nodes() {
  wait_for_device_activity(cluster_.get_nodes().front());
  for (TestStorageNode& node : cluster_.get_nodes()) {
    cluster_.stop_node(node, CrashMode::kPowerLoss);
  }
  for (TestStorageNode& node : cluster_.get_nodes()) {
    if (random_.generate_bool(0.8)) {
      cluster_.start_node(node);
    }
  }
}

void RandomFaultRun::inject_node_fault() {
  TestStorageNode& node = random_.choose_element(cluster_.get_nodes());
  SimulatedDeviceOptions& device = random_.choose_element(node.devices)->get_options();
  const std::uint64_t kind = random_.generate_below(10);
  spdlog::info("node fault kind={} node={}", kind, node.record.name());
  if (!node.process) {
    cluster_.start_node(node);
  } else if (node.process->loop.is_paused()) {
    node.process->loop.resume();
  } else if (kind < 5) {
    crash_node(node);
    if (kind < 3) {
      cluster_.start_node(node);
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
  wait_for_device_activity(random_.choose_element(cluster_.get_nodes()));
  if (random_.generate_bool(0.7)) {
    spdlog::info("moving a lease");
    TestHost& host = *random_.choose_element(hosts_);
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
  hosts_[index] = cluster_.create_host(fmt::format("host{}", index));
  for (ModelVolume* volume : held_volumes) {
    volume->move_lease(*random_.choose_element(hosts_), false);
  }
}

// Removing a silent node gives up its copies, so it does not combine with data loss on another.
void RandomFaultRun::change_membership() {
  if (cluster_.get_nodes().size() < kMaxNodeCount && random_.generate_bool(0.4)) {
    spdlog::info("adding a node");
    cluster_.add_node();
    return;
  }
  proto::NodeRecord& record = random_.choose_element(cluster_.get_nodes()).record;
  spdlog::info("draining or removing node={}", record.name());
  record.set_is_draining(!record.is_draining());
  record.set_is_removed(record.is_draining() && victim_ == nullptr && random_.generate_bool(0.5));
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
    cluster_.start_node(*victim_);
    return;
  }
  for (ModelVolume& volume : volumes_) {
    volume.set_corruption_allowed(true);
  }
  SimulatedDevice& device = *random_.choose_element(victim_->devices);
  if (kind == 3) {
    device.get_options().read_error_probability = 0.05;
    return;
  }
  const std::vector<std::uint64_t> blocks = device.get_written_blocks();
  for (std::uint64_t count = random_.generate_between(1, 30); count > 0 && !blocks.empty();
       --count) {
    // Metadata is mostly at the start of its blocks.
    device.corrupt_bytes(random_.choose_element(blocks) * kBlockSize + random_.generate_below(160));
  }
}

void RandomFaultRun::inject_fault() {
  TestStorageNode& node = random_.choose_element(cluster_.get_nodes());
  Snapshots& snapshot = snapshots_[node.record.name()].emplace_back();
  for (const auto& device : node.devices) {
    snapshot.push_back(device->take_snapshot());
  }
  spdlog::info("time_ms={}", simulator_.get_elapsed_time() / 1ms);
  if (exchanger_ && random_.generate_bool(0.4)) {
    wait_for_device_activity(node);
    for (ModelVolume& volume : volumes_) {
      volume.set_group_loss_allowed(true);
    }
    exchanger_->exchange_devices();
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
  for (TestStorageNode& node : cluster_.get_nodes()) {
    fabric.set_extra_latency(node.record.name(), 0s);
    for (const auto& device : node.devices) {
      device->get_options() = {};
    }
    cluster_.start_node(node);
    node.process->loop.resume();
    node.record.set_is_removed(false);
    if (!node.record.is_draining()) {
      racks.insert(node.record.rack());
    }
  }
  for (TestStorageNode& node : cluster_.get_nodes()) {
    if (std::ssize(racks) < placement::kReplicaCount) {
      node.record.set_is_draining(false);
    }
  }
}

// Does what an operator would: restarts a node whose device failed, and empties a device that has
// no valid superblock.
void RandomFaultRun::restart_failed_nodes() {
  for (TestStorageNode& node : cluster_.get_nodes()) {
    bool has_failed = false;
    std::vector<SimulatedDevice*> unusable_devices;
    for (std::uint32_t index = 0; index < node.devices.size(); ++index) {
      const auto status = cluster_.call_shard<proto::ShardStatus>(
          get_endpoint(node, index), "manager", proto::GetShardStatusRequest());
      auto& start = node.process->shards[index];
      const Status start_error = start.is_ready() ? start.get_value().get_status() : Status();
      has_failed |= !start_error.is_ok() || node.devices[index]->has_failed() ||
                    (status.is_ok() && !status->body.device_error().empty());
      if (&node == victim_ && start_error.get_code() == ErrorCode::kCorruption) {
        unusable_devices.push_back(node.devices[index].get());
      }
    }
    if (has_failed) {
      cluster_.stop_node(node);
      std::ranges::for_each(unusable_devices, &SimulatedDevice::wipe_contents);
      cluster_.start_node(node);
    }
  }
}

Status RandomFaultRun::get_violation() const {
  for (const ModelVolume& volume : volumes_) {
    RETURN_IF_ERROR(volume.get_violation());
  }
  return {};
}

Status RandomFaultRun::verify_recovery() {
  const Duration deadline = simulator_.get_elapsed_time() + kRecoveryTimeout;
  const std::uint64_t read_count = volumes_.front().get_completed_read_count();
  for (ModelVolume& volume : volumes_) {
    volume.set_writing(false);
  }
  // The map and the health must be stable for two scrubs, which find all corruption.
  std::uint64_t map_version = 0;
  Duration stable_time = simulator_.get_elapsed_time();
  while (simulator_.get_elapsed_time() <
         stable_time + (victim_ != nullptr ? 2 * kScrubInterval : 1s)) {
    simulator_.run_for(500ms);
    restart_failed_nodes();
    if (exchanger_) {
      exchanger_->return_required_device();
    }
    RETURN_IF_ERROR(get_violation());
    const RedundancyReport report = cluster_.check_redundancy();
    const proto::PlacementMap map = cluster_.get_map();
    const bool is_draining = std::ranges::any_of(cluster_.get_nodes(), [&](const auto& node) {
      return node.record.is_draining() &&
             cluster_.get_managers()[0].process->controller->count_groups_on_node(
                 node.record.name());
    });
    const bool is_destaged = std::ranges::all_of(volumes_, &ModelVolume::is_destaged);
    if (std::exchange(map_version, map.version()) != map.version() || is_draining ||
        report.level != RedundancyLevel::kOk || !is_destaged ||
        volumes_.front().get_completed_read_count() == read_count) {
      stable_time = simulator_.get_elapsed_time();
    }
    if (stable_time > deadline) {
      return make_error(ErrorCode::kTimeout,
                        "no recovery: is_destaged={} is_draining={} {}; map: {}", is_destaged,
                        is_draining, fmt::join(report.problems, "; "), map.ShortDebugString());
    }
  }
  for (ModelVolume& volume : volumes_) {
    RETURN_IF_ERROR(volume.verify_replicas());
    volume.set_corruption_allowed(false);
    volume.set_group_loss_allowed(false);
    volume.set_writing(true);
  }
  return get_violation();
}

Result<std::uint64_t> RandomFaultRun::run_episodes() {
  // Some runs inject faults while the first map is created.
  simulator_.run_for(random_.generate_duration(0s, 3s));
  for (int episode = 0; episode < kEpisodeCount; ++episode) {
    victim_ = !exchanger_ && random_.generate_bool(0.6)
                  ? &random_.choose_element(cluster_.get_nodes())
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

}  // namespace

Result<std::uint64_t> run_random_faults(std::uint64_t seed, DeviceFaults device_faults) {
  return RandomFaultRun(seed, device_faults).run_episodes();
}

}  // namespace twinblk::testing
