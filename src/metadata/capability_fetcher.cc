#include "metadata/capability_fetcher.h"

#include <chrono>
#include <tuple>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(2);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

}  // namespace

CapabilityFetcher::CapabilityFetcher(EventLoop& loop, RpcClient& rpc_client,
                                     ManagerClient& manager_client)
    : loop_(loop), store_(rpc_client.get_capabilities()), manager_client_(manager_client) {
  store_.on_denial = std::bind_front(&CapabilityFetcher::handle_denial, this);
}

Future<Status> CapabilityFetcher::request_capability(std::uint64_t object_id) {
  proto::GetCapabilityRequest request;
  request.set_object_id(object_id);
  const auto capability =
      co_await manager_client_.call<proto::SignedCapability>(request, kCallTimeout);
  CO_RETURN_IF_ERROR(capability);
  store_.store_capability(*capability);
  co_return Status();
}

Future<> CapabilityFetcher::fetch_capability(std::uint64_t object_id) {
  while (true) {
    const Status status = co_await request_capability(object_id);
    if (status.get_code() != ErrorCode::kUnavailable && status.get_code() != ErrorCode::kTimeout) {
      co_return;
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
}

void CapabilityFetcher::handle_denial(std::uint64_t object_id) {
  std::erase_if(replacements_, [](const auto& entry) { return entry.second.is_ready(); });
  if (!replacements_.contains(object_id)) {
    replacements_[object_id] = replace_capability(object_id);
  }
}

// The caller that was refused repeats its request, which starts the next attempt.
Future<> CapabilityFetcher::replace_capability(std::uint64_t object_id) {
  COUNT_PROBE("metadata.capability_replaced");
  std::ignore = co_await request_capability(object_id);
  co_await loop_.sleep_for(kRetryInterval);
}

}  // namespace twinblk
