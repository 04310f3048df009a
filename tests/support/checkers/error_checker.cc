#include "support/checkers/error_checker.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <ranges>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 100ms;
constexpr std::size_t kMaxSampleCount = 30s / kSampleInterval;
// Copies must be missing for 8 s of a clock that may be fast.
constexpr std::size_t kMinOutageSampleCount = 7s / kSampleInterval;
// A host needs a reconnection and an inspection to notice that a copy has returned.
constexpr std::size_t kRecoverySampleCount = 4s / kSampleInterval;

}  // namespace

ErrorChecker::ErrorChecker(SimulatedCluster& cluster)
    : cluster_(cluster), sampling_(record_samples()) {
  cluster_.set_error_filter([this](const Status& error) { return is_permitted(error); });
}

ErrorChecker::~ErrorChecker() { cluster_.set_error_filter(nullptr); }

bool ErrorChecker::is_impaired(const SimulatedNode& node,
                               const std::vector<SimulatedNode*>& hosts) const {
  const SimulatedFabric& fabric = cluster_.get_fabric();
  const auto is_slow = [this](const std::unique_ptr<SimulatedDevice>& device) {
    const SimulatedDeviceOptions& options = device->get_options();
    return options.max_latency > 100ms ||
           options.hang_end_time > cluster_.get_simulator().get_elapsed_time();
  };
  return &node == damaged_node_ || !SimulatedCluster::is_running(node) ||
         cluster_.is_displaced(node) || std::ranges::any_of(node.devices, is_slow) ||
         std::ranges::any_of(hosts, [&](const SimulatedNode* host) {
           return SimulatedCluster::is_running(*host) &&
                  !(fabric.is_reachable(node.name, host->name) &&
                    fabric.is_reachable(host->name, node.name));
         });
}

std::vector<SimulatedNode*> ErrorChecker::list_serving_machines() const {
  std::vector<SimulatedNode*> machines = cluster_.list_nodes(NodeType::kHost);
  for (const std::unique_ptr<SimulatedNode>& duplicate : cluster_.get_duplicates()) {
    if (duplicate->type == NodeType::kHost && SimulatedCluster::is_running(*duplicate) &&
        cluster_.is_displaced(cluster_.get_node(duplicate->configured_name))) {
      machines.push_back(duplicate.get());
    }
  }
  return machines;
}

Future<> ErrorChecker::record_samples() {
  while (true) {
    Sample& sample = samples_.emplace_front();
    const std::vector<SimulatedNode*> hosts = list_serving_machines();
    for (const SimulatedNode* node : cluster_.list_nodes(NodeType::kHost)) {
      std::weak_ptr<NodeProcess>& process =
          processes_.try_emplace(node, node->process).first->second;
      if (std::exchange(process, node->process).expired() || is_impaired(*node, hosts)) {
        sample.insert(node);
      }
    }
    samples_.resize(std::min(samples_.size(), kMaxSampleCount));
    co_await cluster_.get_operator_loop().sleep_for(kSampleInterval);
  }
}

// It takes faults of two hosts, a long outage and a recent one.
bool ErrorChecker::is_refusal_permitted() const {
  std::set<const SimulatedNode*> hosts;
  for (const Sample& sample : samples_) {
    hosts.insert(sample.begin(), sample.end());
  }
  const auto has_outage = [](const Sample& sample) { return !sample.empty(); };
  return hosts.size() >= 2 &&
         std::cmp_greater_equal(std::ranges::count_if(samples_, has_outage),
                                kMinOutageSampleCount) &&
         std::ranges::any_of(samples_ | std::views::take(kRecoverySampleCount), has_outage);
}

bool ErrorChecker::is_permitted(const Status& error) const {
  if (error.get_code() == ErrorCode::kCorruption) {
    return is_group_loss_permitted_ || is_log_loss_permitted_;
  }
  if (!absl::StrContains(std::string(error.get_message()), " is refused because ") ||
      absl::StrContains(std::string(error.get_message()), "has its root") ||
      absl::StrContains(std::string(error.get_message()), "its map has lost")) {
    return is_group_loss_permitted_;
  }
  if (is_outdated_root_permitted_ &&
      absl::StrContains(std::string(error.get_message()), "the drives of root group_id")) {
    return true;
  }
  return is_log_loss_permitted_ || is_refusal_permitted();
}

}  // namespace twinblk
