// Processes that share a node's name, and cache devices that disappear and return (I25).

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/probe.h"
#include "manager/store/records.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

namespace {

enum class Silence : std::uint8_t { kNone, kPause, kIsolation, kManagerPartition, kCrash };

constexpr std::array kSilences{Silence::kNone, Silence::kPause, Silence::kIsolation,
                               Silence::kManagerPartition, Silence::kCrash};
// Often longer than the managers' probe of a silent process.
constexpr Duration kMaxPhaseDuration = 6s;

void set_silent(SimulatedCluster& cluster, SimulatedNode& node, Silence silence, bool is_silent) {
  spdlog::info("fault: {} silence={} is_silent={}", node.name, to_integer(silence), is_silent);
  if (silence == Silence::kPause) {
    cluster.set_paused(node, is_silent);
  } else if (silence == Silence::kIsolation) {
    cluster.get_fabric().set_isolated(node.name, is_silent);
  } else if (silence == Silence::kManagerPartition) {
    for (const SimulatedNode* manager : cluster.list_nodes(NodeType::kManager)) {
      cluster.get_fabric().set_partitioned(node.name, manager->name, is_silent);
    }
  } else if (silence == Silence::kCrash && is_silent) {
    cluster.crash_node(node, CrashMode::kPowerLoss);
  } else if (silence == Silence::kCrash) {
    cluster.start_node(node);
  }
}

}  // namespace

SimulatedNode& FaultInjector::choose_node_with_devices() {
  return choose_node(random_.generate_bool(0.7) ? NodeType::kHost : NodeType::kStorage);
}

// The duplicate starts while the original is silent, both run for some time, and then the operator
// switches the duplicate off and restarts the original.
Future<> FaultInjector::run_beside_original(SimulatedNode& original, SimulatedNode& duplicate) {
  const Silence silence = random_.choose_element(kSilences);
  set_silent(cluster_, original, silence, true);
  cluster_.start_node(duplicate);
  co_await loop_.sleep_for(random_.generate_duration(0s, kMaxPhaseDuration));
  for (const std::unique_ptr<VolumeWorkload>& volume : scenario_.get_volumes()) {
    volume->start_burst();
  }
  const bool is_duplicate_paused = random_.generate_bool(0.3);
  cluster_.set_paused(duplicate, is_duplicate_paused);
  set_silent(cluster_, original, silence, false);
  co_await loop_.sleep_for(random_.generate_duration(0s, kMaxPhaseDuration));
  cluster_.set_paused(duplicate, false);
  co_await sleep_for_fault_duration();
  cluster_.crash_node(duplicate, choose_crash_mode());
  cluster_.crash_node(original, CrashMode::kProcessKill);
  cluster_.start_node(original);
  // The managers first probe the duplicate's address.
  while (!original.is_decommissioned && !original.is_rejected && cluster_.is_displaced(original)) {
    co_await loop_.sleep_for(100ms);
  }
}

// The duplicate reaches only the managers. It registers its empty devices but stores no data, so
// any number of these faults may overlap. A storage node's duplicate joins groups, though, and its
// end then counts as the loss of a member.
Future<> FaultInjector::register_empty_duplicate() {
  if (damaged_host_ != nullptr) {
    co_return;
  }
  SimulatedNode& original = choose_node_with_devices();
  if (original.type == NodeType::kStorage && damaged_storage_node_ != nullptr &&
      damaged_storage_node_ != &original) {
    co_return;
  }
  COUNT_PROBE("fault.register_empty_duplicate");
  SimulatedNode& duplicate = cluster_.add_duplicate(original);
  std::vector<SimulatedNode*> peers = cluster_.list_nodes();
  peers.insert(peers.end(), duplicates_.begin(), duplicates_.end());
  for (const SimulatedNode* peer : peers) {
    if (peer->type != NodeType::kManager) {
      cluster_.get_fabric().set_partitioned(duplicate.name, peer->name, true);
    }
  }
  duplicates_.push_back(&duplicate);
  // No destructive fault begins until the original has restarted.
  ++stopping_host_count_;
  co_await run_beside_original(original, duplicate);
  ++host_crash_count_;
  --stopping_host_count_;
}

Future<> FaultInjector::replace_machine(SimulatedNode& node) {
  COUNT_PROBE("fault.replace_machine");
  SimulatedNode& duplicate = cluster_.add_duplicate(node);
  // An empty duplicate must not catch up from this one, because both are destroyed.
  duplicates_.push_back(&duplicate);
  if (random_.generate_bool(0.5)) {
    spdlog::info("fault: {} is a clone", duplicate.name);
    const bool is_current = random_.generate_bool(0.5);
    for (std::size_t index = 0; index < node.devices.size(); ++index) {
      duplicate.devices[index]->restore_snapshot(is_current ? node.devices[index]->take_snapshot()
                                                            : snapshots_[index]);
    }
    duplicate.journals = node.journals;
    duplicate.machine_id = node.machine_id;
  }
  return run_beside_original(node, duplicate);
}

Future<> FaultInjector::unmount_device(SimulatedNode& node) {
  COUNT_PROBE("fault.unmount_device");
  SimulatedNode& spare = cluster_.add_duplicate(node);
  for (int count = 0; count < 2; ++count) {
    exchange_machine_devices(node, spare);
    co_await loop_.sleep_for(random_.generate_duration(0s, kMaxPhaseDuration));
  }
}

void FaultInjector::exchange_machine_devices(SimulatedNode& node, SimulatedNode& spare) {
  cluster_.crash_node(node, choose_crash_mode());
  spdlog::info("fault: exchanging the devices of {} and {}", node.name, spare.name);
  SimulatedCluster::swap_devices(node, spare);
  cluster_.start_node(node);
}

// Each node has several sets of devices, all of which store data. At any time, one of the spare
// sets may take the place of the node's own, or start in another machine with the node's name.
Future<> FaultInjector::run_unbounded_duplicates() {
  COUNT_PROBE("fault.unbounded_duplicates");
  while (is_injecting_) {
    tasks_.add_task(use_spare_machine(choose_node_with_devices()));
    co_await loop_.sleep_for(random_.generate_duration(0s, 3s));
  }
}

Future<> FaultInjector::use_spare_machine(SimulatedNode& node) {
  std::vector<SimulatedNode*>& spares = spare_machines_[node.name];
  if (spares.empty() || random_.generate_bool(0.1)) {
    spares.push_back(&cluster_.add_duplicate(node));
  }
  SimulatedNode* spare = random_.choose_element(spares);
  if (random_.generate_bool(0.5)) {
    exchange_machine_devices(node, *spare);
    co_return;
  }
  std::erase(spares, spare);
  co_await run_beside_original(node, *spare);
  spares.push_back(spare);
}

}  // namespace twinblk
