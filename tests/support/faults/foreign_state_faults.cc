// State from other clusters, stale reads and dropped watch events, in any number. None of them
// may change the cluster's records or stop its managers.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/probe.h"
#include "manager/placement/table_store.h"
#include "manager/store/metadata_history.h"
#include "manager/store/records.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

Status check_metadata_active(const SimulatedMetadataServer& server) {
  const auto generation = parse_record<proto::GenerationRecord>(server.read_key(kGenerationKey));
  RETURN_IF_ERROR(generation);
  if (generation->state() != proto::GenerationRecord::STATE_ACTIVE) {
    return make_error(ErrorCode::kInternal, "witness_name={} declared a false rollback",
                      generation->witness_name());
  }
  return {};
}

Status check_state_refused(const SimulatedMetadataServer& server, const SimulatedNode& node,
                           const ShardState& state) {
  if (node.foreign_journal && *node.foreign_journal != state.journal) {
    return make_error(ErrorCode::kInternal, "{} has written to a foreign journal", node.name);
  }
  const auto record = parse_record<proto::NodeRecord>(server.read_key(make_node_key(node.name)));
  RETURN_IF_ERROR(record);
  const auto& shards = record->shards();
  const std::string drive_key =
      fmt::format("{}{}", stripe::kDriveKeyPrefix, format_drive_id(state.device));
  if (node.type == NodeType::kStorage
          ? server.read_key(drive_key).value.has_value()
          : std::ranges::find(shards, state.format_id, &proto::ShardRecord::format_id) !=
                shards.end()) {
    return make_error(ErrorCode::kInternal, "{} has registered a foreign device", node.name);
  }
  return check_metadata_active(server);
}

}  // namespace

Future<> FaultInjector::install_foreign_state() {
  const double node_fraction = random_.generate_bool(0.7) ? 0.2 : 0.9;
  for (SimulatedNode* node : cluster_.list_nodes()) {
    if (node->type != NodeType::kManager && random_.generate_bool(node_fraction)) {
      tasks_.add_task(run_with_foreign_state(*node));
    }
  }
  co_return;
}

Future<> FaultInjector::run_with_foreign_state(SimulatedNode& node) {
  crash_if_permitted(node, choose_crash_mode());
  if (node.process || node.foreign_device || node.foreign_journal) {
    cluster_.start_node(node);
    co_return;
  }
  COUNT_PROBE("fault.foreign_state");
  const ShardState& state = foreign_state_.get_shard_state(node.type);
  const std::uint64_t part_mask = random_.generate_between(1, 3);
  node.foreign_journal = (part_mask & 1) != 0 ? std::optional(state.journal) : std::nullopt;
  node.foreign_device = (part_mask & 2) != 0 ? std::optional(state.device) : std::nullopt;
  node.label_cluster_id = node.foreign_device ? state.label_cluster_id : 0;
  spdlog::info("fault: {} has_foreign_journal={} has_foreign_device={}", node.name,
               node.foreign_journal.has_value(), node.foreign_device.has_value());
  cluster_.start_node(node);
  co_await sleep_for_fault_duration();
  cluster_.record_violation(check_state_refused(cluster_.get_metadata_server(), node, state));
  // The process has not registered, so its end costs no copy.
  cluster_.crash_node(node, CrashMode::kProcessKill);
  node.foreign_journal.reset();
  node.foreign_device.reset();
  node.label_cluster_id = 0;
  co_await restart_after_delay(node);
}

Future<> FaultInjector::serve_stale_metadata() {
  COUNT_PROBE("fault.stale_metadata");
  SimulatedMetadataServer& server = cluster_.get_metadata_server();
  SimulatedMetadataOptions& options = server.get_options();
  constexpr std::array kProbabilities{0.0, 0.1, 0.5, 1.0};
  options.stale_read_probability = random_.choose_element(kProbabilities);
  options.dropped_revision_probability = random_.choose_element(kProbabilities) / 2;
  spdlog::info("fault: stale_read_probability={} dropped_revision_probability={}",
               options.stale_read_probability, options.dropped_revision_probability);
  co_await loop_.sleep_for(random_.generate_duration(0s, max_fault_duration_));
  spdlog::info("fault: the metadata store's reads and watches are exact");
  options.stale_read_probability = options.dropped_revision_probability = 0;
  cluster_.record_violation(check_metadata_active(server));
}

}  // namespace twinblk
