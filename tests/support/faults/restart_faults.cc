// The part of FaultInjector that restarts hosts.

#include <spdlog/spdlog.h>

#include <array>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/volume_records.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

namespace {

// The hosts that share an open fragment with `host`.
std::vector<std::string> list_peer_hosts(SimulatedCluster& cluster, const std::string& host) {
  std::vector<std::string> peers;
  for (const proto::VolumeRecord& record : read_volume_records(cluster)) {
    const proto::Fragment* open = find_open_fragment(record);
    if (open != nullptr && has_copy_on_host(*open, host)) {
      peers.push_back(open->copies(open->copies(0).host() == host ? 1 : 0).host());
    }
  }
  return peers;
}

}  // namespace

// While the host is stopped its volume may be written elsewhere, and then come back (I20).
Future<> FaultInjector::restart_host_as_planned() {
  VolumeWorkload& volume = choose_volume();
  const std::string host = volume.get_attached_host();
  if (host.empty() || (damaged_host_ != nullptr && damaged_host_->name != host)) {
    co_return;
  }
  COUNT_PROBE("fault.restart_host_as_planned");
  SimulatedNode& node = cluster_.get_node(host);
  ++stopping_host_count_;
  co_await cluster_.stop_host(node, /*is_announced=*/random_.generate_bool(0.5));
  --stopping_host_count_;
  // Counted at its end, since a health check that began during the stop may predate the exit.
  ++host_crash_count_;
  const bool should_move = random_.generate_bool(0.5) && !volume.is_changing_attachment();
  if (should_move) {
    std::ignore = co_await volume.change_attachment(choose_node(NodeType::kHost).name, 3s);
    volume.start_burst();
  }
  co_await sleep_for_fault_duration();
  cluster_.start_node(node);
  if (should_move) {
    co_await loop_.sleep_for(random_.generate_duration(100ms, 1s));
  }
  if (should_move && !volume.is_changing_attachment()) {
    std::ignore = co_await volume.change_attachment(host, 10s);
  }
}

// Destage writes of a crashed owner arrive after it has restarted with a higher epoch. Its new
// capability admits them, so only the chunks' versions fence them (I14).
Future<> FaultInjector::delay_destage_past_restart() {
  VolumeWorkload& volume = choose_volume();
  if (volume.get_attached_host().empty()) {
    co_return;
  }
  COUNT_PROBE("fault.delay_destage_past_restart");
  SimulatedNode& owner = cluster_.get_node(volume.get_attached_host());
  spdlog::info("fault: delaying the destage writes of {} past its restart", owner.name);
  SimulatedFabric& fabric = cluster_.get_fabric();
  const auto set_links_blocked = [&](bool is_blocked) {
    for (const SimulatedNode* node : cluster_.list_nodes(NodeType::kStorage)) {
      fabric.set_link_blocked(owner.name, node->name, is_blocked);
    }
  };
  volume.start_burst();
  set_links_blocked(true);
  co_await loop_.sleep_for(20ms);
  Future<Status> destage = volume.destage_volume(5s);
  co_await loop_.sleep_for(50ms);
  crash_if_permitted(owner, CrashMode::kProcessKill);
  Duration& max_delay = fabric.get_options().max_retransmission_delay;
  const Duration normal_delay = std::exchange(max_delay, 5s);
  set_links_blocked(false);
  max_delay = normal_delay;
  cluster_.start_node(owner);
  co_await loop_.sleep_for(5s);
  std::ignore = co_await destage;
}

// `lost_node` loses power during the planned restart of another host. It then gets empty devices,
// unless other faults made that stop time out, which counts as a crash.
Future<> FaultInjector::lose_host_during_planned_restart(SimulatedNode& lost_node) {
  const std::vector<std::string> peers = list_peer_hosts(cluster_, lost_node.name);
  SimulatedNode& node = peers.empty() || random_.generate_bool(0.2)
                            ? choose_node(NodeType::kHost)
                            : cluster_.get_node(random_.choose_element(peers));
  if (&node == &lost_node) {
    co_return;
  }
  const std::uint64_t timeout_count = get_probe_counter("host.planned_stop_timed_out");
  ++stopping_host_count_;
  Future<> stop = cluster_.stop_host(node, /*is_announced=*/true);
  constexpr std::array<Duration, 3> kMaxDelays{1ms, 500ms, 2s};
  co_await loop_.sleep_for(random_.generate_duration(0s, random_.choose_element(kMaxDelays)));
  cluster_.crash_node(lost_node, CrashMode::kPowerLoss);
  const std::size_t crash_count = ++host_crash_count_;
  co_await stop;
  --stopping_host_count_;
  // Another fault may have started `lost_node`, which could then hold the only copy of new data.
  const bool has_stayed_off = !lost_node.process && host_crash_count_ == crash_count;
  if (has_stayed_off && get_probe_counter("host.planned_stop_timed_out") == timeout_count) {
    COUNT_PROBE("fault.lose_host_during_planned_restart");
    cluster_.wipe_node(lost_node);
  }
  ++host_crash_count_;
  Future<> restart = restart_after_delay(node);
  co_await restart_after_delay(lost_node);
  co_await restart;
}

}  // namespace twinblk
