#include <algorithm>
#include <set>

#include "fleet/meters.h"
#include "fleet/scenarios.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr const char* kFailingRack = "rack1";

// What depends on the failing rack.
struct RackUsage {
  std::vector<SimulatedNode*> hosts;
  Fleet::Volumes owned_volumes;
  Fleet::Volumes mirrored_volumes;
  Fleet::Volumes affected_volumes;  // Both kinds.
  // They have no copy in the rack, but share a host with an affected volume.
  Fleet::Volumes neighbour_volumes;
};

RackUsage find_rack_usage(Fleet& fleet) {
  RackUsage usage{.hosts = fleet.get_cluster().list_nodes(NodeType::kHost)};
  std::erase_if(usage.hosts, [](const SimulatedNode* host) { return host->rack != kFailingRack; });
  std::map<std::string, std::string> mirrors_by_volume;
  for (const admin::v1::Volume& volume : fleet.list_volumes()) {
    mirrors_by_volume[volume.name()] = volume.mirror_host();
  }
  std::set<std::string> partners;
  for (FleetVolume* volume : fleet.get_volumes()) {
    const std::string& mirror = mirrors_by_volume.at(volume->name);
    const bool is_owned = fleet.get_rack(volume->host) == kFailingRack;
    if (is_owned || fleet.get_rack(mirror) == kFailingRack) {
      (is_owned ? usage.owned_volumes : usage.mirrored_volumes).push_back(volume);
      usage.affected_volumes.push_back(volume);
      partners.insert(is_owned ? mirror : volume->host);
    } else {
      usage.neighbour_volumes.push_back(volume);
    }
  }
  std::erase_if(usage.neighbour_volumes,
                [&](const FleetVolume* volume) { return !partners.contains(volume->host); });
  return usage;
}

Future<Status> move_and_write(Fleet& fleet, FleetVolume& volume) {
  const Status status = co_await fleet.attach_volume(volume, fleet.choose_host(kFailingRack));
  CO_RETURN_IF_ERROR(status);
  co_return co_await write_one_block(volume);
}

// Attaches the rack's volumes elsewhere, and requires all affected ones to be writable in time.
void fail_over_volumes(Fleet& fleet, const RackUsage& usage) {
  const ControlPlaneMeter meter(fleet);
  auto mirrored = fleet.start_actions(usage.mirrored_volumes, write_one_block);
  const std::vector<Duration> owned =
      fleet.run_actions(usage.owned_volumes, std::bind_front(move_and_write, std::ref(fleet)));
  fleet.record_figure("owned_volume_count", static_cast<double>(owned.size()));
  fleet.record_figure("mirrored_volume_count", static_cast<double>(usage.mirrored_volumes.size()));
  fleet.require_at_most("owned_writable_s", get_quantile(owned, 1), 5);
  fleet.require_at_most("mirrored_writable_s",
                        get_quantile(fleet.wait_for_result(std::move(mirrored)), 1), 5);
  meter.record_figures();
}

}  // namespace

void run_rack_loss(Fleet& fleet) {
  const RackUsage usage = find_rack_usage(fleet);
  RateObserver observer(fleet, select_observed_volumes(fleet, usage.neighbour_volumes));
  for (SimulatedNode* host : usage.hosts) {
    fleet.get_cluster().crash_node(*host, CrashMode::kPowerLoss);
  }
  fail_over_volumes(fleet, usage);
  observer.require_paid_rates();
  fleet.require_at_most("write_p99_ratio", observer.get_latency_ratio(), 2);
  const Duration start_time = fleet.get_time();
  fleet.get_status();
  fleet.require_at_most("status_s", to_seconds(fleet.get_time() - start_time), 2);
  fleet.verify_histories(usage.affected_volumes);
  for (SimulatedNode* host : usage.hosts) {
    fleet.get_cluster().start_node(*host);
  }
  fleet.record_figure("healthy_after_return_s", to_seconds(fleet.wait_until_healthy()));
}

}  // namespace twinblk
