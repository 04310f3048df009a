#include "metadata/capability_fetcher.h"

#include <algorithm>
#include <chrono>
#include <tuple>

#include "base/probe.h"

namespace twinblk {
namespace {

// A silent manager delays an attach by the first timeout.
constexpr Duration kFirstCallTimeout = std::chrono::milliseconds(500);
constexpr Duration kMaxCallTimeout = std::chrono::seconds(4);
constexpr Duration kHandoverTime = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

}  // namespace

CapabilityFetcher::CapabilityFetcher(EventLoop& loop, RpcClient& rpc_client,
                                     ManagerClient& manager_client)
    : loop_(loop), store_(rpc_client.get_capabilities()), manager_client_(manager_client) {
  store_.on_denial = std::bind_front(&CapabilityFetcher::start_replacement, this, Duration::zero());
}

Future<Status> CapabilityFetcher::request_capability(std::uint64_t object_id, Duration timeout) {
  proto::GetCapabilityRequest request;
  request.set_object_id(object_id);
  const auto capability = co_await manager_client_.call<proto::SignedCapability>(request, timeout);
  CO_RETURN_IF_ERROR(capability);
  store_.store_capability(*capability);
  co_return Status();
}

Future<> CapabilityFetcher::fetch_capability(std::uint64_t object_id, Epoch lease_epoch) {
  for (Duration timeout = kFirstCallTimeout;;
       timeout = std::min(timeout + kFirstCallTimeout, kMaxCallTimeout)) {
    const Status status = co_await request_capability(object_id, timeout);
    if (status.get_code() != ErrorCode::kUnavailable && status.get_code() != ErrorCode::kTimeout) {
      break;
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
  const CapabilityStore::Entry* entry = store_.find_entry(object_id);
  if (entry != nullptr && entry->version != 0 && Epoch{entry->version} < lease_epoch) {
    start_replacement(kHandoverTime, object_id);
  }
}

void CapabilityFetcher::start_replacement(Duration delay, std::uint64_t object_id) {
  std::erase_if(replacements_, [](const auto& entry) { return entry.second.is_ready(); });
  if (!replacements_.contains(object_id)) {
    replacements_[object_id] = replace_capability(delay, object_id);
  }
}

// The caller that was refused repeats its request, which starts the next attempt.
Future<> CapabilityFetcher::replace_capability(Duration delay, std::uint64_t object_id) {
  co_await loop_.sleep_for(delay);
  COUNT_PROBE("metadata.capability_replaced");
  std::ignore = co_await request_capability(object_id, kMaxCallTimeout);
  co_await loop_.sleep_for(kRetryInterval);
}

}  // namespace twinblk
