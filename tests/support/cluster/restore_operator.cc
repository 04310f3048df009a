#include "support/cluster/restore_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backend/node/drive_positions.h"
#include "manager/restore/merge_rules.h"

namespace twinblk {

using namespace std::chrono_literals;
namespace api = admin::v1;

void RestoreOperator::take_backups() {
  backup = call_manager(&Manager::back_up_metadata, api::BackupMetadataRequest())->contents();
  etcd_snapshot = cluster.get_metadata_server().read_prefix("");
}

Result<api::RestoreMetadataResponse> RestoreOperator::restore_backup(
    std::vector<std::string> lost_nodes) {
  api::RestoreMetadataRequest request;
  request.set_contents(backup);
  request.mutable_lost_nodes()->Add(lost_nodes.begin(), lost_nodes.end());
  request.set_accept_metadata_loss(!lost_nodes.empty());
  return call_manager(&Manager::restore_metadata, request);
}

Future<Result<api::RestoreMetadataResponse>> RestoreOperator::start_restore(Duration timeout) {
  return cluster.call_manager(&Manager::restore_metadata, api::RestoreMetadataRequest(), timeout);
}

Result<api::Volume> RestoreOperator::create_detached_volume(const std::string& name,
                                                            Duration timeout) {
  api::CreateVolumeRequest request;
  request.set_name(name);
  request.set_size_bytes(kMiB);
  request.set_paid_iops(100);
  return call_manager(&Manager::create_volume, request, timeout);
}

Result<api::Volume> RestoreOperator::show_volume(const std::string& name) {
  api::ShowVolumeRequest request;
  request.set_name(name);
  return call_manager(&Manager::show_volume, request);
}

Status RestoreOperator::delete_volume(const std::string& name) {
  api::DeleteVolumeRequest request;
  request.set_name(name);
  return call_manager(&Manager::delete_volume, request).get_status();
}

Status RestoreOperator::change_attachment(std::size_t index, const std::string& host) {
  return scenario_.run_step("attach", scenario_.get_volumes()[index]->change_attachment(
                                          host, Scenario::kProgressTimeout));
}

Status RestoreOperator::change_paid_iops(std::size_t index, std::uint64_t paid_iops) {
  api::UpdateVolumeRequest request;
  request.set_name(scenario_.get_volumes()[index]->get_name());
  request.set_paid_iops(paid_iops);
  return call_manager(&Manager::update_volume, request).get_status();
}

Status RestoreOperator::create_image(const std::string& name, const std::string& volume_name,
                                     Duration timeout) {
  api::CreateImageRequest request;
  request.set_name(name);
  request.set_volume_name(volume_name);
  return call_manager(&Manager::create_image, request, timeout).get_status();
}

void RestoreOperator::crash_nodes(NodeType type) {
  for (SimulatedNode* node : cluster.list_nodes(type)) {
    cluster.crash_node(*node, CrashMode::kPowerLoss);
  }
}

void RestoreOperator::start_nodes(NodeType type) {
  for (SimulatedNode* node : cluster.list_nodes(type)) {
    cluster.start_node(*node);
  }
}

void RestoreOperator::freeze_replicas(bool is_frozen) {
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    cluster.set_paused(*node, is_frozen);
  }
}

void RestoreOperator::run_with_temporary_replicas(absl::FunctionRef<void()> action) {
  std::vector<std::pair<SimulatedNode*, std::vector<std::string>>> saved_journals;
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    if (!SimulatedCluster::is_running(*node)) {
      saved_journals.emplace_back(node, node->journals);
      cluster.start_node(*node);
    }
  }
  action();
  for (auto& [node, journals] : saved_journals) {
    cluster.crash_node(*node, CrashMode::kProcessKill);
    node->journals = std::move(journals);
    erase_drive_positions(*node);
  }
}

void RestoreOperator::erase_drive_positions(SimulatedNode& node) {
  for (const std::unique_ptr<SimulatedDevice>& device : node.devices) {
    device->set_event_loop(cluster.get_operator_loop());
    const auto store = simulator.run_until_ready(
        stripe::DeviceStore::open_store(cluster.get_operator_loop(), *device));
    stripe::DriveStore::RecordUpdates erasures;
    for (const auto& [key, value] : (*store)->get_records()) {
      if (key.starts_with(stripe::kPositionRecordPrefix)) {
        erasures[key] = std::nullopt;
      }
    }
    const Status status = simulator.run_until_ready((*store)->write_records(std::move(erasures)));
    CHECK(status.is_ok(), "{}", status);
    device->crash(CrashMode::kProcessKill);
  }
}

void RestoreOperator::close_manager_ports(bool is_closed) {
  for (const SimulatedNode* node : cluster.list_nodes(NodeType::kManager)) {
    cluster.get_fabric().set_refusing_connections(node->name, is_closed);
    cluster.get_fabric().reset_connections(node->name);
  }
}

void RestoreOperator::replace_etcd(const KeyValueList& contents,
                                   std::initializer_list<NodeType> crashed_types) {
  for (const KeyValue& entry : cluster.get_metadata_server().read_prefix("").entries) {
    // Some tests add filler keys, to advance the revision or to enlarge the metadata.
    CHECK(entry.key.starts_with("filler") || find_merge_rule(entry.key).has_value(),
          "etcd key={} has no rule in merge_rules.cc", entry.key);
  }
  cluster.get_metadata_server().set_available(false);
  // A volume may be refused if its host loses power before the journal has its latest record.
  simulator.run_for(20ms);
  std::ranges::for_each(crashed_types, std::bind_front(&RestoreOperator::crash_nodes, this));
  simulator.run_for(8s);
  spdlog::info("fault: etcd is replaced by one at revision={}", contents.revision);
  cluster.get_metadata_server().replace_contents(contents);
  cluster.get_metadata_server().set_available(true);
  std::ranges::for_each(crashed_types, std::bind_front(&RestoreOperator::start_nodes, this));
}

Status RestoreOperator::verify_data() {
  Status progress = scenario_.verify_recovery();
  RETURN_IF_ERROR(scenario_.check_histories());
  return progress;
}

}  // namespace twinblk
