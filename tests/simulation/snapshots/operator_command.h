#pragma once

#include <spdlog/spdlog.h>

#include "manager/binding_request.h"
#include "support/cluster/simulated_cluster.h"

namespace twinblk {

inline constexpr Duration kCallTimeout = std::chrono::seconds(10);
inline constexpr Duration kCommandTimeout = std::chrono::seconds(110);
inline constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

// Repeats a command through faults until it succeeds or kCommandTimeout has elapsed.
template <typename Request, typename Response>
Future<Result<Response>> run_command(SimulatedCluster& cluster,
                                     SimulatedCluster::AdminMethod<Request, Response> method,
                                     Request request) {
  const std::string description =
      fmt::format("{} {}", Request::descriptor()->name(), request.ShortDebugString());
  spdlog::info("operator: {}", description);
  EventLoop& loop = cluster.get_operator_loop();
  Status error;
  for (const TimePoint deadline = loop.get_time() + kCommandTimeout; loop.get_time() < deadline;) {
    if (!error.is_ok()) {
      spdlog::info("operator: {} failed: {}", description, error);
      co_await loop.sleep_for(kRetryInterval);
    }
    if constexpr (BindableRequest<Request>) {
      if (!request.has_binding() || error.get_message().starts_with("a concurrent command")) {
        auto bind = cluster.call_manager(&Manager::bind_command, make_binding_request(request),
                                         kCallTimeout);
        const Result<admin::v1::CommandBinding> binding = co_await bind;
        if (!binding.is_ok()) {
          error = binding.get_status();
          continue;
        }
        *request.mutable_binding() = *binding;
      }
    }
    auto call = cluster.call_manager(method, request, kCallTimeout);
    Result<Response> response = co_await call;
    if (response.is_ok()) {
      co_return response;
    }
    error = response.get_status();
    // No fault explains these two.
    if (error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kAlreadyExists) {
      break;
    }
  }
  co_return make_error(error.get_code(), "{}: {}", description, error);
}

}  // namespace twinblk
