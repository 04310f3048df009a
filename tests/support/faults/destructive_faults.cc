#include <spdlog/spdlog.h>

#include <array>

#include "base/probe.h"
#include "manager/store/records.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

Future<> FaultInjector::run_destructive_faults() {
  using DestructiveFault = Future<> (FaultInjector::*)(SimulatedNode&);
  // The last applies only to storage nodes.
  constexpr std::array<DestructiveFault, 8> kFaults{
      &FaultInjector::wipe_device,     &FaultInjector::roll_back_device,
      &FaultInjector::fail_device,     &FaultInjector::corrupt_device,
      &FaultInjector::replace_machine, &FaultInjector::unmount_device,
      &FaultInjector::lose_sectors,    &FaultInjector::replace_storage_node};
  while (is_injecting_) {
    const bool is_host = random_.generate_bool(0.5);
    SimulatedNode& node = choose_node(is_host ? NodeType::kHost : NodeType::kStorage);
    DestructiveFault fault = kFaults.at(random_.generate_below(kFaults.size() - (is_host ? 1 : 0)));
    snapshots_.clear();
    for (const std::unique_ptr<SimulatedDevice>& device : node.devices) {
      snapshots_.push_back(device->take_snapshot());
    }
    // Some snapshots are older than the high-water marks, which managers store every 10 s.
    const Duration max_snapshot_age = random_.generate_bool(0.15) ? 15s : 3s;
    co_await loop_.sleep_for(random_.generate_duration(0s, max_snapshot_age));
    // The failure model of a host's device depends only on the state of the volumes.
    Future<bool> redundancy = is_host ? wait_for_redundant_volumes() : wait_for_full_redundancy();
    const bool is_redundant = co_await redundancy;
    if (!is_redundant) {
      co_return;
    }
    damaged_host_ = is_host && data_loss_ == DataLoss::kNone ? &node : nullptr;
    damaged_storage_node_ = !is_host && data_loss_ == DataLoss::kNone ? &node : nullptr;
    error_checker_.set_damaged_node(&node);
    if (is_host && random_.generate_bool(0.3)) {
      fault = &FaultInjector::lose_host_during_planned_restart;
    } else if (is_host && random_.generate_bool(0.3)) {
      fault = &FaultInjector::lose_host_after_seal;
    }
    Future<> injection = (this->*fault)(node);
    co_await injection;
    // Health cannot reveal corruption that nothing has read, so the node stays damaged.
    if (node.has_corrupt_device) {
      co_return;
    }
    const bool is_repaired = co_await wait_for_full_redundancy();
    if (is_repaired) {
      damaged_host_ = nullptr;
      damaged_storage_node_ = nullptr;
      error_checker_.set_damaged_node(nullptr);
    }
  }
}

Future<> FaultInjector::run_unbounded_wipes() {
  COUNT_PROBE("fault.unbounded_wipes");
  const double host_fraction = random_.generate_bool(0.5) ? 0.9 : 0.1;
  co_await loop_.sleep_for(random_.generate_duration(0s, 3s));
  while (is_injecting_) {
    const bool is_host = random_.generate_bool(host_fraction);
    tasks_.add_task(wipe_device(choose_node(is_host ? NodeType::kHost : NodeType::kStorage)));
    co_await sleep_for_fault_duration();
  }
}

// Returns true if health is "ok" and no host crashed during the check; false once faults stop.
Future<bool> FaultInjector::wait_for_full_redundancy() {
  while (is_injecting_) {
    const std::size_t initial_crash_count = host_crash_count_;
    const Status status = co_await cluster_.wait_for_health("ok", 0s);
    if (status.is_ok() && host_crash_count_ == initial_crash_count && stopping_host_count_ == 0) {
      co_return true;
    }
    co_await loop_.sleep_for(random_.generate_duration(100ms, 1s));
  }
  co_return false;
}

// The same, except that it requires only that no volume has a problem.
Future<bool> FaultInjector::wait_for_redundant_volumes() {
  while (is_injecting_) {
    const std::size_t initial_crash_count = host_crash_count_;
    std::vector<Future<Result<admin::v1::Volume>>> calls;
    for (const std::unique_ptr<VolumeWorkload>& volume : scenario_.get_volumes()) {
      calls.push_back(volume->show_volume(1s));
    }
    const std::size_t required_count = calls.size();
    calls.push_back(reused_name_volume_.show_volume(1s));
    calls.push_back(filling_volume_.show_volume(1s));
    bool has_problem = false;
    for (Future<Result<admin::v1::Volume>>& call : calls) {
      const Result<admin::v1::Volume> volume = co_await call;
      if (&call >= &calls[required_count] &&
          volume.get_status().get_code() == ErrorCode::kNotFound) {
        continue;
      }
      has_problem = has_problem || !volume.is_ok() || !volume->problem().empty();
    }
    if (!has_problem && host_crash_count_ == initial_crash_count && stopping_host_count_ == 0) {
      co_return true;
    }
    co_await loop_.sleep_for(random_.generate_duration(100ms, 1s));
  }
  co_return false;
}

Future<> FaultInjector::wipe_device(SimulatedNode& node) {
  COUNT_PROBE("fault.wipe_device");
  cluster_.wipe_node(node);
  return restart_after_delay(node);
}

Future<> FaultInjector::roll_back_device(SimulatedNode& node) {
  COUNT_PROBE("fault.roll_back_device");
  cluster_.crash_node(node, CrashMode::kPowerLoss);
  spdlog::info("fault: rolling back the devices of {}", node.name);
  for (std::size_t index = 0; index < node.devices.size(); ++index) {
    node.devices[index]->restore_snapshot(snapshots_[index]);
  }
  return restart_after_delay(node);
}

Future<> FaultInjector::fail_device(SimulatedNode& node) {
  COUNT_PROBE("fault.fail_device");
  SimulatedDevice& device = *random_.choose_element(node.devices);
  SimulatedDeviceOptions& options = device.get_options();
  const bool is_permanent = random_.generate_bool(0.4);
  constexpr std::array kProbabilities{0.0, 0.05, 0.5, 1.0};
  const std::array probabilities{&options.read_error_probability, &options.write_error_probability,
                                 &options.sync_error_probability};
  for (double* probability : probabilities) {
    *probability = is_permanent ? 1 : random_.choose_element(kProbabilities);
  }
  spdlog::info("fault: a device of {} has error probabilities read={} write={} sync={}", node.name,
               *probabilities[0], *probabilities[1], *probabilities[2]);
  co_await loop_.sleep_for(random_.generate_duration(0s, max_fault_duration_));
  for (double* probability : probabilities) {
    *probability = 0;
  }
  cluster_.crash_node(node, choose_crash_mode());
  if (is_permanent) {
    spdlog::info("fault: replacing the failed device of {}", node.name);
    device.wipe_contents();
  }
  co_await restart_after_delay(node);
}

Future<> FaultInjector::replace_storage_node(SimulatedNode& node) {
  COUNT_PROBE("fault.add_storage_node");
  cluster_.add_node(NodeType::kStorage, node.rack);
  if (random_.generate_bool(0.3)) {
    co_return;
  }
  COUNT_PROBE("fault.remove_storage_node");
  const TimePoint deadline = loop_.get_time() + Scenario::kProgressTimeout;
  // `node` may itself be new, and health is "ok" without a node that has not registered yet.
  while (!cluster_.get_metadata_server().read_key(make_node_key(node.name)).value &&
         loop_.get_time() < deadline) {
    co_await loop_.sleep_for(100ms);
  }
  // The command is rejected until the new node has registered.
  Status status;
  do {
    co_await loop_.sleep_for(random_.generate_duration(0s, 2s));
    status = co_await cluster_.decommission_node(node, Scenario::kProgressTimeout + 30s);
  } while (status.get_message().find("storage node in another rack") != std::string_view::npos &&
           loop_.get_time() < deadline);
  cluster_.record_violation(status);
}

}  // namespace twinblk
