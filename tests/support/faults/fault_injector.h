#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/task_set.h"
#include "support/checkers/error_checker.h"
#include "support/cluster/image_operator.h"
#include "support/cluster/scenario.h"
#include "support/faults/foreign_state.h"

namespace twinblk {

enum class DataLoss : std::uint8_t {
  kNone,       // At most one copy of any data is missing at a time.
  kUnbounded,  // Any number of devices are wiped. Data may be lost, but must never be served stale.
};

// Injects a random mix of overlapping faults. docs/design/testing.md describes the fault model.
class FaultInjector {
 public:
  FaultInjector(Scenario& scenario, DataLoss data_loss, bool fills_cluster = false);

  // Injects faults for `duration`, then runs until all of them have ended.
  Status inject_faults(Duration duration);
  // Fails if etcd lacks a finalization that the injector was told of.
  Status check_cluster_version();

 private:
  using Fault = Future<> (FaultInjector::*)();

  void start_data_faults();
  void wait_for_next_fault();
  Future<> sleep_for_fault_duration();
  SimulatedNode& choose_node();
  SimulatedNode& choose_node(NodeType type);
  VolumeWorkload& choose_volume();
  CrashMode choose_crash_mode();
  void crash_if_permitted(SimulatedNode& node, CrashMode mode);
  Future<> crash_and_restart(std::vector<SimulatedNode*> nodes, CrashMode mode);
  Future<> restart_after_delay(SimulatedNode& node);
  Future<> run_after_delay(Fault fault);

  // Faults that lose no stored data (fault_injector.cc).
  Future<> crash_one_node();
  Future<> crash_managers();
  Future<> crash_rack();
  Future<> crash_cluster();
  Future<> pause_node();
  Future<> isolate_node();
  Future<> block_links();
  Future<> reset_connections();
  Future<> delay_network();
  Future<> delay_device();
  Future<> disable_metadata();
  Future<> disconnect_manager_from_metadata();
  Future<> degrade_metadata();
  Future<> change_attachment();
  Future<> fail_over();
  Future<> destage_volume();

  // migration_faults.cc
  Future<> migrate_volume();
  Future<> disturb_migration(std::string source, std::string destination);
  Future<> sleep_between_migration_steps();

  // returning_guest_faults.cc
  Future<> return_fenced_guests();
  Future<> reuse_volume_name();
  Future<> reconnect_to_ended_exports(VolumeWorkload& volume);

  // capacity_faults.cc
  Future<> fill_cluster();

  // drain_faults.cc
  Future<> drain_host();

  // foreign_state_faults.cc
  Future<> install_foreign_state();
  Future<> run_with_foreign_state(SimulatedNode& node);
  Future<> serve_stale_metadata();

  // image_faults.cc
  Future<> create_image();
  Future<> disturb_image_creation(VolumeWorkload& volume);

  // restart_faults.cc
  Future<> restart_host_as_planned();
  Future<> delay_destage_past_restart();
  Future<> lose_host_during_planned_restart(SimulatedNode& lost_node);

  // upgrade_faults.cc
  Future<> run_upgrade();
  Future<> install_release(SimulatedNode& node, Release release);
  Future<> attempt_finalization();

  // Faults that remove one copy of data, one at a time (destructive_faults.cc).
  Future<> run_destructive_faults();
  Future<> run_unbounded_wipes();
  Future<bool> wait_for_full_redundancy();
  Future<bool> wait_for_redundant_volumes();
  Future<> wipe_device(SimulatedNode& node);
  Future<> roll_back_device(SimulatedNode& node);
  Future<> fail_device(SimulatedNode& node);
  Future<> replace_storage_node(SimulatedNode& node);

  // device_faults.cc
  Future<> hang_device();
  Future<> fill_storage();
  Future<> corrupt_device(SimulatedNode& node);
  Future<> lose_sectors(SimulatedNode& node);
  Future<> damage_blocks(SimulatedNode& node,
                         std::function<void(SimulatedDevice&, std::uint64_t)> damage_block);

  // command_faults.cc
  Future<> send_late_calls();
  Future<> run_storage_destruction();
  Future<Status> abandon_lost_groups(Duration timeout);
  Status verify_abandonment();
  bool has_readable_map(const VolumeWorkload& volume);

  // log_faults.cc
  Future<> lose_host_after_seal(SimulatedNode& node);
  Future<> delay_copy_steadily();
  Future<> run_unbounded_corruption();

  // identity_faults.cc
  Future<> register_empty_duplicate();
  Future<> replace_machine(SimulatedNode& node);
  Future<> unmount_device(SimulatedNode& node);
  Future<> run_unbounded_duplicates();
  Future<> use_spare_machine(SimulatedNode& node);
  Future<> run_beside_original(SimulatedNode& original, SimulatedNode& duplicate);
  void exchange_machine_devices(SimulatedNode& node, SimulatedNode& spare);
  SimulatedNode& choose_node_with_devices();

  // storage_device_faults.cc
  Future<> exchange_storage_devices();

  Scenario& scenario_;
  SimulatedCluster& cluster_;
  Simulator& simulator_;
  RandomSource& random_;
  SimulatedEventLoop& loop_;
  DataLoss data_loss_;
  bool fills_cluster_;
  std::vector<Fault> enabled_faults_;  // Repetition is weight.
  Duration max_fault_interval_;
  Duration max_fault_duration_;
  bool is_injecting_ = false;
  bool is_draining_host_ = false;
  bool is_finalization_confirmed_ = false;
  // While a host's copies are lost, no other host may crash (I9).
  SimulatedNode* damaged_host_ = nullptr;
  // While a storage node's copies are lost, no other drive may vanish for good.
  SimulatedNode* damaged_storage_node_ = nullptr;
  std::size_t host_crash_count_ = 0;
  std::size_t stopping_host_count_ = 0;  // They still look healthy, but are about to exit.
  std::vector<SimulatedDevice::Snapshot> snapshots_;  // Of the next destructive fault's node.
  std::vector<SimulatedNode*> duplicates_;            // Partitioned from later empty duplicates.
  std::map<std::string, std::vector<SimulatedNode*>> spare_machines_;  // Stopped; by node name.
  ForeignState foreign_state_;  // Empty unless its fault is enabled.
  ImageOperator images_{scenario_};
  int pending_image_count_ = 0;
  std::uint64_t total_image_bytes_ = 0;
  std::set<std::string> volumes_with_returning_guests_;
  // It is not one of the scenario's volumes, so only returning guests send it requests.
  VolumeWorkload reused_name_volume_{cluster_, "reused", {}};
  bool is_reusing_name_ = false;
  VolumeWorkload filling_volume_{cluster_, "filling", {}};  // Nor is this one.
  std::set<std::string> destroyed_node_names_;
  ErrorChecker error_checker_{cluster_};
  TaskSet tasks_;
};

}  // namespace twinblk
