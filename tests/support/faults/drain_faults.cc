// The part of FaultInjector that drains a host while other faults go on.

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "manager/store/records.h"
#include "metadata/lease/lease_transitions.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Afterwards no abandoned attempt can commit, because each compares the node's revision.
template <typename Request>
Future<> repeat_until_success(SimulatedCluster& cluster,
                              SimulatedCluster::AdminMethod<Request, admin::v1::Node> method,
                              Request request) {
  while (true) {
    const auto node = co_await cluster.call_manager(method, request, 5s);
    if (node.is_ok()) {
      co_return;
    }
    co_await cluster.get_operator_loop().sleep_for(200ms);
  }
}

Status validate_host_unused(SimulatedCluster& cluster, const std::string& host) {
  const KeyValueList list =
      cluster.get_metadata_server().read_prefix(std::string(kVolumeKeyPrefix));
  for (const KeyValue& entry : list.entries) {
    const proto::VolumeRecord volume = *parse_record<proto::VolumeRecord>(entry);
    if (list_volume_hosts(volume).contains(host)) {
      return make_error(ErrorCode::kInternal, "volume={} names the drained host={}", volume.name(),
                        host);
    }
  }
  return {};
}

}  // namespace

Future<> FaultInjector::drain_host() {
  // With two hosts the drain is refused.
  if (cluster_.list_nodes(NodeType::kHost).size() < 3 || std::exchange(is_draining_host_, true)) {
    co_return;
  }
  COUNT_PROBE("fault.drain_host");
  admin::v1::DrainNodeRequest request;
  request.set_name(choose_node(NodeType::kHost).name);
  spdlog::info("operator: draining {}", request.name());
  request.set_mode(admin::v1::DrainNodeRequest::START);
  co_await repeat_until_success(cluster_, &Manager::drain_node, request);
  request.set_mode(admin::v1::DrainNodeRequest::WAIT);
  const Duration timeout = random_.generate_duration(1ms, max_fault_duration_);
  const auto node = co_await cluster_.call_manager(&Manager::drain_node, request, timeout);
  co_await sleep_for_fault_duration();
  if (node.is_ok()) {
    COUNT_PROBE("fault.drain_completed");
    cluster_.record_violation(validate_host_unused(cluster_, request.name()));
  }
  spdlog::info("operator: undraining {}", request.name());
  admin::v1::UndrainNodeRequest undrain_request;
  undrain_request.set_name(request.name());
  co_await repeat_until_success(cluster_, &Manager::undrain_node, undrain_request);
  is_draining_host_ = false;
}

}  // namespace twinblk
