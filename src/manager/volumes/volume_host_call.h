#pragma once

#include <chrono>
#include <string>

#include "base/probe.h"
#include "manager/operation.h"

namespace twinblk {

// Longer than a host takes to answer with kRefused or kTimeout.
inline constexpr Duration kHostCallTimeout = std::chrono::seconds(20);

// Completes when the cache shows that a call about `volume` to `endpoint` is pointless.
Future<> wait_until_superseded(ManagerContext& context, proto::VolumeRecord volume,
                               Endpoint endpoint);

// Calls the volume's shard on `host`. A failure that another attempt may resolve gives kTimeout.
template <typename Response, typename Request>
Future<Result<Response>> call_volume_host(Operation& operation, const proto::VolumeView& view,
                                          std::string host, Request request) {
  const proto::NodeRecord* node = find_view_node(view, host);
  if (node == nullptr) {
    co_return make_error(ErrorCode::kTimeout, "host {} is not registered", host);
  }
  const Endpoint endpoint = get_volume_endpoint(*node, view.volume());
  Future<Result<Response>> call =
      operation.context.call_shard<Response>(endpoint, std::move(request), kHostCallTimeout);
  Future<> superseded = wait_until_superseded(operation.context, view.volume(), endpoint);
  const std::string pending_step = operation.pending_step;
  co_await wait_for_any(call, superseded);
  if (!call.is_ready()) {
    COUNT_PROBE("manager.host_call_superseded");
    co_return Status(ErrorCode::kTimeout, pending_step);
  }
  Result<Response> response = call.take_value();
  const Status& status = response.get_status();
  switch (status.get_code()) {
    case ErrorCode::kOk:
      if (std::is_same_v<Response, proto::AdoptVolumeResponse>) {
        operation.adopting_host = host;
      }
      co_return std::move(response);
    case ErrorCode::kTimeout:
    case ErrorCode::kUnavailable:
    case ErrorCode::kFenced:
    case ErrorCode::kConflict:
    case ErrorCode::kNotFound:
      co_return make_error(ErrorCode::kTimeout, "{} ({})", pending_step, status);
    default:
      co_return make_error(status.get_code(), "host {}: {}", host, status);
  }
}

}  // namespace twinblk
