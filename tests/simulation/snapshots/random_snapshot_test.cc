// B9 and B10 under the injector's faults. TWINBLK_FIRST_SEED and TWINBLK_SEED_COUNT select seeds.

#include <ranges>

#include "base/probe.h"
#include "simulation/snapshots/maintenance_operator.h"
#include "simulation/snapshots/snapshot_operator.h"
#include "support/cluster/restore_fixture.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

class RandomSnapshotCommands {
 public:
  // With `has_maintenance`, it also grows and encrypts volumes, rotates keys and drains drives.
  RandomSnapshotCommands(Scenario& scenario, bool has_maintenance)
      : scenario_(scenario),
        loop_(scenario.get_cluster().get_operator_loop()),
        random_(scenario.get_simulator().get_random()),
        operator_(scenario),
        maintenance_(scenario),
        has_maintenance_(has_maintenance) {
    tasks_.add_task(repeat_step(&RandomSnapshotCommands::snapshot_busy_volumes, 1s));
    tasks_.add_task(repeat_step(&RandomSnapshotCommands::use_snapshots, 100ms));
    if (has_maintenance) {
      tasks_.add_task(repeat_step(&RandomSnapshotCommands::rotate_master_key, 2s));
      tasks_.add_task(repeat_step(&RandomSnapshotCommands::drain_drive, 6s));
    }
  }

  Status finish_commands() {
    is_running_ = false;
    return scenario_.run_until("last snapshot commands", [this] { return tasks_.is_empty(); });
  }

  Status verify_and_delete_all() {
    while (!unread_groups_.empty()) {
      RETURN_IF_ERROR(scenario_.run_step("read of a group", read_oldest_group()));
    }
    RETURN_IF_ERROR(scenario_.run_step("check with snapshots", operator_.check_volumes()));
    return scenario_.get_simulator().run_until_ready(operator_.verify_and_delete_all());
  }

 private:
  static constexpr std::size_t kMaxSnapshotCount = 120;  // Their blocks fit the simulated drives.
  static constexpr std::size_t kMaxOwnVolumeCount = 4;
  static constexpr int kMaxCloneCount = 12;  // Below the longest chain.

  Future<> repeat_step(Future<Status> (RandomSnapshotCommands::*run_step)(),
                       Duration max_interval) {
    while (is_running_) {
      co_await loop_.sleep_for(random_.generate_duration(0s, max_interval));
      const Status status = co_await (this->*run_step)();
      if (!status.is_ok()) {
        scenario_.get_cluster().record_violation(status);
        co_return;
      }
    }
  }

  Future<Status> rotate_master_key() { return maintenance_.rotate_master_key(); }
  Future<Status> drain_drive() { return maintenance_.drain_drive(); }

  std::string make_snapshot_name(const std::string& volume_name) {
    return fmt::format("{}@s{}", volume_name, ++snapshot_count_);
  }

  Future<Status> snapshot_busy_volumes() {
    if (operator_.get_snapshots().size() >= kMaxSnapshotCount) {
      co_return Status();
    }
    std::vector<std::string> names;
    for (const std::unique_ptr<VolumeWorkload>& volume : scenario_.get_volumes()) {
      if (names.empty() || random_.generate_bool(0.7)) {
        names.push_back(make_snapshot_name(volume->get_name()));
      }
    }
    Future<Status> creation = operator_.create_snapshots(names);
    // The cuts then fall between requests.
    for (int burst = 0; burst < 8 && !creation.is_ready(); ++burst) {
      for (const std::unique_ptr<VolumeWorkload>& volume : scenario_.get_volumes()) {
        volume->start_burst();
      }
      co_await loop_.sleep_for(random_.generate_duration(0s, 5ms));
    }
    const Status status = co_await creation;
    CO_RETURN_IF_ERROR(status);
    unread_groups_.push_back(std::move(names));
    co_return Status();
  }

  Future<Status> read_oldest_group() {
    std::vector<std::string> names = std::move(unread_groups_.front());
    unread_groups_.pop_front();
    return operator_.verify_snapshots(std::move(names));
  }

  // Returns an empty name if no snapshot with known contents has the prefix.
  std::string choose_snapshot(const std::string& prefix) {
    std::vector<std::string> names;
    for (const auto& [name, snapshot] : operator_.get_snapshots()) {
      if (name.starts_with(prefix) && !snapshot.contents.is_empty()) {
        names.push_back(name);
      }
    }
    return names.empty() ? "" : random_.choose_element(names);
  }

  Future<Status> use_snapshots() {
    const auto& volumes = operator_.get_own_volumes();
    if (!volumes.empty() && random_.generate_bool(0.65)) {
      const auto index = static_cast<std::ptrdiff_t>(random_.generate_below(volumes.size()));
      return change_own_volume(std::next(volumes.begin(), index)->first);
    }
    if (has_maintenance_ && volumes.size() < kMaxOwnVolumeCount && random_.generate_bool(0.1)) {
      return operator_.create_volume(fmt::format("own_plain{}", ++plaintext_volume_count_),
                                     128 * kKiB, /*is_unencrypted=*/true);
    }
    const std::string name = choose_snapshot(random_.generate_bool(0.6) ? "own" : "");
    if (name.empty() || random_.generate_bool(0.2)) {
      return unread_groups_.empty() ? Future<Status>::make_ready() : read_oldest_group();
    }
    if (volumes.size() < kMaxOwnVolumeCount && clone_count_ < kMaxCloneCount &&
        random_.generate_bool(0.5)) {
      COUNT_PROBE("operator.snapshot_cloned");
      return operator_.create_clone(fmt::format("own{}", ++clone_count_), name);
    }
    switch (random_.generate_below(4)) {
      case 0:
        return operator_.verify_snapshots({name});
      case 1:
        return operator_.verify_diff(name, choose_snapshot(get_volume_name(name) + "@"));
      case 2:
        return operator_.verify_diff(name, "");
      default:
        return operator_.delete_snapshot(name);
    }
  }

  Future<Status> change_own_volume(const std::string& name) {
    if (has_maintenance_ && random_.generate_bool(0.15)) {
      return random_.generate_bool(0.5)
                 ? operator_.try_encryption(name)
                 : operator_.grow_volume(name, random_.generate_between(1, 24) * 512);
    }
    const std::uint64_t choice = random_.generate_below(12);
    if (const std::string snapshot = choose_snapshot(name + "@"); choice < 2 && !snapshot.empty()) {
      COUNT_PROBE("operator.volume_reverted");
      return operator_.revert_volume(snapshot);
    }
    if (choice < 5) {
      return operator_.create_snapshots({make_snapshot_name(name)});
    }
    switch (choice) {
      case 5:
        COUNT_PROBE("operator.volume_flattened");
        return operator_.flatten_volume(name);
      case 6:
        return operator_.delete_volume(name);
      case 7:
        return operator_.verify_volume(name);
      default:
        return operator_.modify_volume(
            name, generate_ranges(operator_.get_own_volumes().at(name).get_size()),
            /*is_discard=*/random_.generate_bool(0.25));
    }
  }

  std::vector<ByteRange> generate_ranges(std::uint64_t volume_size_bytes) {
    constexpr std::uint64_t kSectorBytes = 512;
    std::vector<ByteRange> ranges(random_.generate_between(1, 4));
    for (ByteRange& range : ranges) {
      range.offset = random_.generate_below(volume_size_bytes / kSectorBytes) * kSectorBytes;
      range.size_bytes = std::min(volume_size_bytes - range.offset,
                                  random_.generate_between(1, 96) * kSectorBytes);
    }
    return ranges;
  }

  Scenario& scenario_;
  EventLoop& loop_;
  RandomSource& random_;
  SnapshotOperator operator_;
  MaintenanceOperator maintenance_;
  bool has_maintenance_;
  bool is_running_ = true;
  int plaintext_volume_count_ = 0;
  int snapshot_count_ = 0;
  int clone_count_ = 0;
  std::deque<std::vector<std::string>> unread_groups_;
  TaskSet tasks_;
};

ScenarioOptions generate_options(RandomSource& random) {
  ScenarioOptions options;
  ClusterOptions& cluster = options.cluster;
  cluster.storage_count = random.generate_bool(0.3) ? 6 : 4;
  cluster.manager_count = random.generate_between(1, 3);
  cluster.max_shard_count = random.generate_bool(0.3) ? 2 : 1;
  cluster.destage_delay = random.generate_bool(0.5) ? 200ms : 5000ms;
  cluster.network.max_latency = random.generate_bool(0.5) ? 100us : 2000us;
  options.volumes.resize(random.generate_between(2, 3));
  for (WorkloadOptions& volume : options.volumes) {
    volume.size_bytes = 128 * kKiB - (random.generate_bool(0.3) ? 512 : 0);
    volume.max_think_time = 600ms;
  }
  return options;
}

Status run_seed(std::uint64_t seed) {
  RandomSource random(~seed);
  Scenario scenario(seed, generate_options(random));
  RETURN_IF_ERROR(scenario.start_volumes());
  RandomSnapshotCommands commands(scenario, /*has_maintenance=*/false);
  // The faults then find clones and snapshots of every kind.
  scenario.get_simulator().run_for(random.generate_duration(0s, 6s));
  FaultInjector injector(scenario, DataLoss::kNone);
  RETURN_IF_ERROR(injector.inject_faults(random.generate_duration(5s, 20s)));
  RETURN_IF_ERROR(scenario.verify_recovery());
  RETURN_IF_ERROR(commands.finish_commands());
  RETURN_IF_ERROR(commands.verify_and_delete_all());
  RETURN_IF_ERROR(scenario.check_histories());
  return scenario.check_volumes();
}

Status run_maintenance_seed(std::uint64_t seed) {
  RandomSource random(~seed);
  ScenarioOptions options = generate_options(random);
  options.cluster.key_source = std::make_shared<SimulatedKeySource>();
  options.cluster.stripes.drives_per_shard = 2;
  Scenario scenario(seed, options);
  RETURN_IF_ERROR(scenario.start_volumes());
  RestoreOperator restore(scenario);
  RandomSnapshotCommands commands(scenario, /*has_maintenance=*/true);
  scenario.get_simulator().run_for(random.generate_duration(0s, 6s));
  restore.take_backups();
  FaultInjector injector(scenario, DataLoss::kNone);
  RETURN_IF_ERROR(injector.inject_faults(random.generate_duration(5s, 15s)));
  RETURN_IF_ERROR(scenario.verify_recovery());
  if (random.generate_bool(0.6)) {
    // The commands continue, and the restore must keep each one that was confirmed.
    COUNT_PROBE("operator.metadata_restored");
    restore.replace_etcd(random.generate_bool(0.5) ? restore.etcd_snapshot : make_empty_etcd(),
                         {NodeType::kManager});
    RETURN_IF_ERROR(restore.restore_backup());
  }
  RETURN_IF_ERROR(commands.finish_commands());
  // No process then remembers a deleted master key.
  for (const NodeType type : {NodeType::kManager, NodeType::kHost}) {
    for (SimulatedNode* node : scenario.get_cluster().list_nodes(type)) {
      if (!node->has_corrupt_device) {
        scenario.get_cluster().crash_node(*node, CrashMode::kProcessKill);
        scenario.get_cluster().start_node(*node);
      }
    }
  }
  RETURN_IF_ERROR(scenario.verify_recovery());
  RETURN_IF_ERROR(commands.verify_and_delete_all());
  RETURN_IF_ERROR(scenario.check_histories());
  RETURN_IF_ERROR(scenario.check_volumes());
  return scenario.verify_deletion();
}

TEST(RandomMaintenanceTest, RotationsDrainsAndRestoresKeepEverySnapshotAndClone) {
  expect_seeds_pass(run_maintenance_seed, /*default_seed_count=*/3);
  for (const char* probe : {"operator.master_keys_deleted", "operator.drive_drained",
                            "operator.metadata_restored", "operator.volume_encrypted"}) {
    EXPECT_GT(get_probe_counter(probe), 0) << probe;
  }
}

TEST(RandomSnapshotTest, EverySnapshotCloneAndRevertHoldsAStateThatExisted) {
  expect_seeds_pass(run_seed, /*default_seed_count=*/3);
  for (const char* probe : {"operator.snapshot_checked", "operator.snapshot_cloned",
                            "operator.volume_reverted", "operator.volume_flattened",
                            "host.write_paused_for_snapshot", "manager.snapshot_attempt_failed"}) {
    EXPECT_GT(get_probe_counter(probe), 0) << probe;
  }
}

}  // namespace
}  // namespace twinblk
