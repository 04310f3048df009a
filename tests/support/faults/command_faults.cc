// The part of FaultInjector that sends late calls, and gives up destroyed storage.

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

namespace {

Future<Result<admin::v1::CommandBinding>> bind_command(SimulatedCluster& cluster,
                                                       const VolumeWorkload& volume) {
  admin::v1::BindCommandRequest request;
  request.set_volume_name(volume.get_name());
  return cluster.call_manager_with_retries(&Manager::bind_command, request, 3s);
}

template <typename Request, typename Response>
Future<> send_bound_call(SimulatedCluster& cluster,
                         SimulatedCluster::AdminMethod<Request, Response> method,
                         std::string volume_name, std::string host,
                         admin::v1::CommandBinding binding) {
  Request request;
  request.set_name(volume_name);
  *request.mutable_binding() = binding;
  if constexpr (requires { request.host(); }) {
    request.set_host(host);
  }
  if constexpr (requires { request.force(); }) {
    request.set_force(true);
  }
  auto call = cluster.call_manager(method, request, 3s);
  const Status status = get_status(co_await call);
  spdlog::info("operator: late {} of {}: {}", request.GetTypeName(), volume_name, status);
}

}  // namespace

// I26. A call that had an effect would end the export of a guest that counts as attached.
Future<> FaultInjector::send_late_calls() {
  VolumeWorkload& volume = choose_volume();
  const Result<admin::v1::CommandBinding> binding = co_await bind_command(cluster_, volume);
  if (!binding.is_ok() || volume.is_changing_attachment()) {
    co_return;
  }
  std::ignore = co_await volume.change_attachment(choose_node(NodeType::kHost).name, 10s);
  const Result<admin::v1::CommandBinding> current = co_await bind_command(cluster_, volume);
  if (!current.is_ok() || current->attachment_generation() <= binding->attachment_generation()) {
    co_return;
  }
  COUNT_PROBE("fault.send_late_calls");
  co_await sleep_for_fault_duration();
  const auto send_call = [&](auto method) {
    tasks_.add_task(send_bound_call(cluster_, method, volume.get_name(),
                                    choose_node(NodeType::kHost).name, *binding));
  };
  send_call(&Manager::attach_volume);
  send_call(&Manager::detach_volume);
  send_call(&Manager::delete_volume);
  send_call(&Manager::migrate_volume);
}

Future<Status> FaultInjector::abandon_lost_groups(Duration timeout) {
  admin::v1::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  request.mutable_node_names()->Add(destroyed_node_names_.begin(), destroyed_node_names_.end());
  auto call = cluster_.call_manager_with_retries(&Manager::abandon_storage, request, timeout);
  const Result<admin::v1::AbandonStorageResponse> response = co_await call;
  spdlog::info("operator: node abandon: {}", response.get_status());
  CO_RETURN_IF_ERROR(response);
  if (response->lost_group_count() + response->blocked_group_count() > 0) {
    COUNT_PROBE("fault.groups_abandoned");
  }
  co_return Status();
}

Future<> FaultInjector::run_storage_destruction() {
  while (is_injecting_) {
    co_await loop_.sleep_for(random_.generate_duration(0s, 8s));
    const double node_fraction = random_.generate_bool(0.5) ? 1 : 0.7;
    for (SimulatedNode* node : cluster_.list_nodes(NodeType::kStorage)) {
      if (random_.generate_bool(node_fraction)) {
        destroyed_node_names_.insert(node->name);
        tasks_.add_task(wipe_device(*node));
      }
    }
    if (destroyed_node_names_.size() >= 2) {
      error_checker_.permit_outdated_root();
    }
    co_await loop_.sleep_for(random_.generate_duration(0s, max_fault_duration_));
    std::ignore = co_await abandon_lost_groups(10s);
  }
}

bool FaultInjector::has_readable_map(const VolumeWorkload& volume) {
  admin::v1::CheckVolumeRequest request;
  request.set_name(volume.get_name());
  const Result<admin::v1::VolumeCheck> check = simulator_.run_until_ready(
      cluster_.call_manager(&Manager::check_volume, request, Scenario::kProgressTimeout));
  spdlog::info("operator: check of {}: {}", volume.get_name(),
               check.is_ok() ? check->ShortDebugString() : fmt::to_string(check.get_status()));
  // kCorruption states that the root, the checkpoint or a commit record is lost.
  if (check.get_status().get_code() != ErrorCode::kCorruption) {
    cluster_.record_violation(check.get_status());
  }
  return check.is_ok() && check->lost_map_page_count() + check->inconsistency_count() == 0;
}

// After the documented procedure, every volume whose root and map have survived destages again, all
// volumes can be deleted, and the cluster is then as good as new.
Status FaultInjector::verify_abandonment() {
  constexpr Duration kTimeout = Scenario::kProgressTimeout;
  simulator_.run_for(20s);
  RETURN_IF_ERROR(scenario_.run_step("node abandon", abandon_lost_groups(kTimeout)));
  scenario_.read_surviving_data();
  for (const std::unique_ptr<VolumeWorkload>& volume : scenario_.get_volumes()) {
    if (has_readable_map(*volume)) {
      COUNT_PROBE("fault.map_survived_destruction");
      RETURN_IF_ERROR(
          scenario_.run_step("destage after node abandon", volume->destage_volume(kTimeout)));
    }
  }
  RETURN_IF_ERROR(scenario_.verify_deletion());
  VolumeWorkload& volume =
      scenario_.add_volume(std::make_unique<VolumeWorkload>(cluster_, "new", WorkloadOptions()));
  RETURN_IF_ERROR(scenario_.run_step("create after node abandon", volume.create_volume(kTimeout)));
  RETURN_IF_ERROR(
      scenario_.run_step("attach after node abandon",
                         volume.change_attachment(choose_node(NodeType::kHost).name, kTimeout)));
  RETURN_IF_ERROR(scenario_.wait_for_requests(volume));
  RETURN_IF_ERROR(scenario_.run_step("destage of a new volume", volume.destage_volume(kTimeout)));
  return scenario_.run_step("health after node abandon", cluster_.wait_for_health("ok", kTimeout));
}

}  // namespace twinblk
