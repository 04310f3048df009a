#include "support/faults/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/probe.h"

namespace twinblk {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(Scenario& scenario, DataLoss data_loss, bool fills_cluster)
    : scenario_(scenario),
      cluster_(scenario.get_cluster()),
      simulator_(scenario.get_simulator()),
      random_(simulator_.get_random()),
      loop_(cluster_.get_operator_loop()),
      data_loss_(data_loss),
      fills_cluster_(fills_cluster),
      max_fault_interval_(random_.generate_duration(200ms, random_.generate_bool(0.5) ? 1s : 4s)),
      max_fault_duration_(random_.generate_duration(2s, 8s)) {
  const std::vector<std::pair<Fault, std::uint64_t>> max_weights{
      {&FaultInjector::crash_one_node, 12},
      {&FaultInjector::crash_managers, 1},
      {&FaultInjector::crash_rack, 2},
      {&FaultInjector::crash_cluster, 2},
      {&FaultInjector::pause_node, 8},
      {&FaultInjector::isolate_node, 6},
      {&FaultInjector::block_links, 8},
      {&FaultInjector::reset_connections, 4},
      {&FaultInjector::delay_network, 3},
      {&FaultInjector::delay_device, 3},
      {&FaultInjector::delay_copy_steadily, 2},
      {&FaultInjector::hang_device, 3},
      {&FaultInjector::fill_storage, 3},
      {&FaultInjector::send_late_calls, 3},
      {&FaultInjector::disable_metadata, 2},
      {&FaultInjector::disconnect_manager_from_metadata, 2},
      {&FaultInjector::degrade_metadata, 3},
      {&FaultInjector::change_attachment, 8},
      {&FaultInjector::fail_over, 6},
      {&FaultInjector::destage_volume, 2},
      {&FaultInjector::create_image, 16},
      {&FaultInjector::restart_host_as_planned, 8},
      {&FaultInjector::delay_destage_past_restart, 4},
      {&FaultInjector::install_foreign_state, 4},
      {&FaultInjector::serve_stale_metadata, 6},
      {&FaultInjector::migrate_volume, 16},
      {&FaultInjector::return_fenced_guests, 8},
      {&FaultInjector::reuse_volume_name, 3},
      {&FaultInjector::drain_host, 8},
      {&FaultInjector::register_empty_duplicate, 6}};
  // Omitting many kinds of fault in each seed reaches states that a uniform mix disturbs too soon.
  const double enabled_fraction = random_.generate_bool(0.5) ? 0.25 : 0.7;
  while (enabled_faults_.empty()) {
    for (const auto& [fault, max_weight] : max_weights) {
      if (random_.generate_bool(enabled_fraction)) {
        enabled_faults_.insert(enabled_faults_.end(), random_.generate_between(1, max_weight),
                               fault);
      }
    }
  }
  if (std::ranges::count(enabled_faults_, &FaultInjector::install_foreign_state) > 0) {
    foreign_state_ = create_foreign_state(cluster_);
  }
}

void FaultInjector::start_data_faults() {
  if (data_loss_ == DataLoss::kUnbounded) {
    // The destructive faults then coincide with crashes of other hosts.
    constexpr std::array kFaults{
        &FaultInjector::run_unbounded_wipes, &FaultInjector::run_unbounded_duplicates,
        &FaultInjector::run_unbounded_corruption, &FaultInjector::run_destructive_faults,
        &FaultInjector::run_storage_destruction};
    const Fault fault = random_.choose_element(kFaults);
    if (fault != &FaultInjector::run_storage_destruction) {
      error_checker_.permit_log_loss();
    }
    error_checker_.permit_group_loss();
    tasks_.add_task((this->*fault)());
  } else if (random_.generate_bool(0.6)) {
    tasks_.add_task(run_destructive_faults());
  } else if (random_.generate_bool(0.5)) {
    error_checker_.permit_group_loss();
    tasks_.add_task(exchange_storage_devices());
  }
}

Status FaultInjector::inject_faults(Duration duration) {
  const Duration end_time = simulator_.get_elapsed_time() + duration;
  is_injecting_ = true;
  start_data_faults();
  if (!cluster_.get_options().is_finalized) {
    tasks_.add_task(run_upgrade());
  }
  if (fills_cluster_) {
    tasks_.add_task(fill_cluster());
  }
  while (simulator_.get_elapsed_time() < end_time && cluster_.get_violation().is_ok()) {
    wait_for_next_fault();
    tasks_.add_task(run_after_delay(random_.choose_element(enabled_faults_)));
  }
  is_injecting_ = false;
  RETURN_IF_ERROR(scenario_.run_until("end of faults", [this] { return tasks_.is_empty(); }));
  if (data_loss_ == DataLoss::kUnbounded) {
    return destroyed_node_names_.empty() ? Status() : verify_abandonment();
  }
  return scenario_.run_step("read of images", images_.read_unchecked_images());
}

void FaultInjector::wait_for_next_fault() {
  const Duration interval = random_.generate_duration(1ms, max_fault_interval_);
  if (random_.generate_bool(0.6)) {
    simulator_.run_for(interval);
    return;
  }
  // A metadata commit marks a step of some recovery.
  const SimulatedMetadataServer& server = cluster_.get_metadata_server();
  const Revision revision =
      server.get_revision() + static_cast<Revision>(random_.generate_below(3));
  simulator_.run_until([&] { return server.get_revision() > revision; }, interval);
}

Future<> FaultInjector::run_after_delay(Fault fault) {
  for (const std::unique_ptr<VolumeWorkload>& volume : scenario_.get_volumes()) {
    volume->start_burst();
  }
  co_await loop_.sleep_for(random_.generate_duration(0s, 2ms));
  co_await (this->*fault)();
}

// The ranges lie below, between and above the failure detection and lease periods.
Future<> FaultInjector::sleep_for_fault_duration() {
  const std::array<Duration, 4> limits{20ms, 500ms, 2s, max_fault_duration_};
  return loop_.sleep_for(random_.generate_duration(0s, random_.choose_element(limits)));
}

SimulatedNode& FaultInjector::choose_node() {
  constexpr std::array kTypes{NodeType::kHost,    NodeType::kHost,    NodeType::kHost,
                              NodeType::kStorage, NodeType::kStorage, NodeType::kManager};
  return choose_node(random_.choose_element(kTypes));
}

SimulatedNode& FaultInjector::choose_node(NodeType type) {
  const std::vector<SimulatedNode*> nodes = cluster_.list_nodes(type);
  return *random_.choose_element(nodes);
}

VolumeWorkload& FaultInjector::choose_volume() {
  return *random_.choose_element(scenario_.get_volumes());
}

CrashMode FaultInjector::choose_crash_mode() {
  return random_.generate_bool(0.5) ? CrashMode::kProcessKill : CrashMode::kPowerLoss;
}

void FaultInjector::crash_if_permitted(SimulatedNode& node, CrashMode mode) {
  if (node.type == NodeType::kHost) {
    if (damaged_host_ != nullptr && damaged_host_ != &node) {
      return;
    }
    ++host_crash_count_;
  }
  cluster_.crash_node(node, mode);
}

Future<> FaultInjector::crash_and_restart(std::vector<SimulatedNode*> nodes, CrashMode mode) {
  std::vector<Future<>> restarts;
  for (SimulatedNode* node : nodes) {
    crash_if_permitted(*node, mode);
    restarts.push_back(restart_after_delay(*node));
  }
  for (Future<>& restart : restarts) {
    co_await restart;
  }
}

Future<> FaultInjector::restart_after_delay(SimulatedNode& node) {
  co_await sleep_for_fault_duration();
  cluster_.start_node(node);
}

Future<> FaultInjector::crash_one_node() {
  COUNT_PROBE("fault.crash_one_node");
  SimulatedNode& node = choose_node();
  return crash_and_restart({&node}, choose_crash_mode());
}

Future<> FaultInjector::crash_managers() {
  COUNT_PROBE("fault.crash_managers");
  return crash_and_restart(cluster_.list_nodes(NodeType::kManager), choose_crash_mode());
}

Future<> FaultInjector::crash_rack() {
  COUNT_PROBE("fault.crash_rack");
  const std::string& rack = choose_node().rack;
  std::vector<SimulatedNode*> nodes = cluster_.list_nodes();
  std::erase_if(nodes, [&rack](const SimulatedNode* node) { return node->rack != rack; });
  return crash_and_restart(nodes, CrashMode::kPowerLoss);
}

Future<> FaultInjector::crash_cluster() {
  COUNT_PROBE("fault.crash_cluster");
  Future<> outage = disable_metadata();
  co_await crash_and_restart(cluster_.list_nodes(), choose_crash_mode());
  co_await outage;
}

Future<> FaultInjector::pause_node() {
  COUNT_PROBE("fault.pause_node");
  SimulatedNode& node = choose_node();
  cluster_.set_paused(node, true);
  co_await sleep_for_fault_duration();
  cluster_.set_paused(node, false);
}

Future<> FaultInjector::isolate_node() {
  COUNT_PROBE("fault.isolate_node");
  const SimulatedNode& node = choose_node();
  spdlog::info("fault: isolating {}", node.name);
  cluster_.get_fabric().set_isolated(node.name, true);
  co_await sleep_for_fault_duration();
  spdlog::info("fault: reconnecting {}", node.name);
  cluster_.get_fabric().set_isolated(node.name, false);
}

Future<> FaultInjector::block_links() {
  COUNT_PROBE("fault.block_links");
  const SimulatedNode& node = choose_node();
  const std::uint64_t direction_mask = random_.generate_between(1, 3);
  const NodeType peer_type = choose_node().type;
  const bool has_one_peer_type = random_.generate_bool(0.5);
  std::vector<std::pair<std::string, std::string>> links;
  for (const SimulatedNode* peer : cluster_.list_nodes()) {
    if (has_one_peer_type ? peer->type != peer_type : random_.generate_bool(0.6)) {
      continue;
    }
    if ((direction_mask & 1) != 0) {
      links.emplace_back(node.name, peer->name);
    }
    if ((direction_mask & 2) != 0) {
      links.emplace_back(peer->name, node.name);
    }
  }
  const auto set_links_blocked = [&](bool is_blocked) {
    for (const auto& [source, destination] : links) {
      spdlog::info("fault: link {} -> {} is_blocked={}", source, destination, is_blocked);
      cluster_.get_fabric().set_link_blocked(source, destination, is_blocked);
    }
  };
  set_links_blocked(true);
  co_await sleep_for_fault_duration();
  set_links_blocked(false);
}

Future<> FaultInjector::reset_connections() {
  COUNT_PROBE("fault.reset_connections");
  const SimulatedNode& node = choose_node();
  for (std::uint64_t count = random_.generate_between(1, 4); count > 0; --count) {
    spdlog::info("fault: resetting the connections of {}", node.name);
    cluster_.get_fabric().reset_connections(node.name);
    co_await loop_.sleep_for(random_.generate_duration(0s, 5ms));
  }
}

Future<> FaultInjector::delay_network() {
  COUNT_PROBE("fault.delay_network");
  const SimulatedNode& node = choose_node();
  const Duration delay = random_.generate_duration(1ms, random_.generate_bool(0.5) ? 20ms : 400ms);
  spdlog::info("fault: {} has extra_latency_ms={}", node.name, delay / 1ms);
  cluster_.get_fabric().set_extra_latency(node.name, delay);
  co_await sleep_for_fault_duration();
  spdlog::info("fault: {} has no extra latency", node.name);
  cluster_.get_fabric().set_extra_latency(node.name, 0s);
}

Future<> FaultInjector::delay_device() {
  COUNT_PROBE("fault.delay_device");
  const SimulatedNode& node =
      choose_node(random_.generate_bool(0.5) ? NodeType::kHost : NodeType::kStorage);
  SimulatedDeviceOptions& options = random_.choose_element(node.devices)->get_options();
  options.max_latency = random_.generate_duration(1ms, random_.generate_bool(0.5) ? 50ms : 2s);
  spdlog::info("fault: a device of {} has max_latency_ms={}", node.name, options.max_latency / 1ms);
  co_await sleep_for_fault_duration();
  spdlog::info("fault: a device of {} has normal latency", node.name);
  options.max_latency = SimulatedDeviceOptions().max_latency;
}

Future<> FaultInjector::disable_metadata() {
  COUNT_PROBE("fault.disable_metadata");
  spdlog::info("fault: the metadata store is unavailable");
  cluster_.get_metadata_server().set_available(false);
  co_await sleep_for_fault_duration();
  spdlog::info("fault: the metadata store is available");
  cluster_.get_metadata_server().set_available(true);
}

Future<> FaultInjector::disconnect_manager_from_metadata() {
  COUNT_PROBE("fault.disconnect_manager_from_metadata");
  SimulatedNode& node = choose_node(NodeType::kManager);
  cluster_.set_metadata_reachable(node, false);
  co_await sleep_for_fault_duration();
  if (random_.generate_bool(0.5)) {
    cluster_.get_metadata_server().compact_history();
  }
  cluster_.set_metadata_reachable(node, true);
}

Future<> FaultInjector::degrade_metadata() {
  COUNT_PROBE("fault.degrade_metadata");
  spdlog::info("fault: the metadata store loses replies, commits late and delays watches");
  SimulatedMetadataOptions& options = cluster_.get_metadata_server().get_options();
  options.lost_reply_probability = random_.generate_bool(0.7) ? 0.3 : 0;
  options.late_commit_probability = random_.generate_bool(0.7) ? 0.3 : 0;
  options.max_watch_lag = random_.generate_duration(1ms, 3s);
  options.max_latency = random_.generate_duration(1ms, 100ms);
  co_await loop_.sleep_for(random_.generate_duration(0s, max_fault_duration_));
  spdlog::info("fault: the metadata store is normal");
  options = {};
}

Future<> FaultInjector::change_attachment() {
  COUNT_PROBE("fault.change_attachment");
  VolumeWorkload& volume = choose_volume();
  for (const bool is_detach : std::array{true, false}) {
    if (volume.is_changing_attachment() || (is_detach && random_.generate_bool(0.6))) {
      continue;
    }
    const std::string host = is_detach ? "" : choose_node(NodeType::kHost).name;
    // A short timeout abandons the change midway.
    const Duration timeout = random_.generate_bool(0.2) ? random_.generate_duration(1ms, 1s) : 10s;
    std::ignore = co_await volume.change_attachment(host, timeout);
    co_await sleep_for_fault_duration();
  }
}

Future<> FaultInjector::fail_over() {
  VolumeWorkload& volume = choose_volume();
  if (volume.get_attached_host().empty()) {
    co_return;
  }
  COUNT_PROBE("fault.fail_over");
  SimulatedNode& owner = cluster_.get_node(volume.get_attached_host());
  const std::uint64_t failure_type = random_.generate_below(3);
  if (failure_type == 0) {
    crash_if_permitted(owner, choose_crash_mode());
  } else if (failure_type == 1) {
    cluster_.set_paused(owner, true);
  } else {
    spdlog::info("fault: isolating {}", owner.name);
    cluster_.get_fabric().set_isolated(owner.name, true);
  }
  Future<Status> attach = volume.change_attachment(choose_node(NodeType::kHost).name, 10s);
  Future<> timer = loop_.sleep_for(max_fault_duration_);
  co_await wait_for_any(attach, timer);
  volume.start_burst();
  co_await sleep_for_fault_duration();
  spdlog::info("fault: {} returns", owner.name);
  cluster_.start_node(owner);
  cluster_.set_paused(owner, false);
  cluster_.get_fabric().set_isolated(owner.name, false);
  std::ignore = co_await attach;
}

Future<> FaultInjector::destage_volume() {
  COUNT_PROBE("fault.destage_volume");
  std::ignore = co_await choose_volume().destage_volume(5s);
}

}  // namespace twinblk
