#include "metadata/lease/capability_fetcher.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <tuple>

#include "base/probe.h"

namespace twinblk {
namespace {

// A silent manager delays an attach by the first timeout.
constexpr Duration kFirstCallTimeout = std::chrono::milliseconds(500);
constexpr Duration kMaxCallTimeout = std::chrono::seconds(4);
constexpr Duration kCredentialsCheckInterval = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

bool is_unanswered(const Status& status) {
  return status.get_code() == ErrorCode::kUnavailable || status.get_code() == ErrorCode::kTimeout;
}

void log_pending_renewals(const std::vector<std::uint64_t>& object_ids) {
  spdlog::info("capabilities to renew: object_ids=[{}]", fmt::join(object_ids, ","));
}

}  // namespace

CapabilityFetcher::CapabilityFetcher(EventLoop& loop, RpcClient& rpc_client,
                                     ManagerClient& manager_client)
    : loop_(loop), store_(rpc_client.get_capabilities()), manager_client_(manager_client) {
  store_.on_denial = std::bind_front(&CapabilityFetcher::start_replacement, this);
  if (Network& network = rpc_client.get_network(); network.get_credentials_version() != 0) {
    renewal_task_ = renew_after_rotations(network);
  }
}

Future<Status> CapabilityFetcher::request_capability(std::uint64_t object_id, bool includes_reader,
                                                     Duration timeout) {
  proto::GetCapabilityRequest request;
  request.set_object_id(object_id);
  request.set_includes_reader(includes_reader);
  const auto capability = co_await manager_client_.call<proto::SignedCapability>(request, timeout);
  CO_RETURN_IF_ERROR(capability);
  store_.store_capability(*capability);
  co_return Status();
}

Future<Status> CapabilityFetcher::request_renewal(std::uint64_t object_id) {
  const CapabilityStore::Entry* entry = store_.find_entry(object_id);
  return request_capability(object_id, entry != nullptr && entry->capability.has_reader(),
                            kMaxCallTimeout);
}

Future<> CapabilityFetcher::fetch_capability(std::uint64_t object_id) {
  std::ignore = co_await request_until_answered(object_id, /*includes_reader=*/false);
}

Future<> CapabilityFetcher::fetch_missing_capability(std::uint64_t object_id,
                                                     std::uint64_t min_version) {
  const CapabilityStore::Entry* entry = store_.find_entry(object_id);
  return entry != nullptr && entry->version >= min_version ? Future<>::make_ready()
                                                           : fetch_capability(object_id);
}

Future<Status> CapabilityFetcher::fetch_reader_capability(std::uint64_t object_id) {
  return request_until_answered(object_id, /*includes_reader=*/true);
}

Future<Status> CapabilityFetcher::request_until_answered(std::uint64_t object_id,
                                                         bool includes_reader) {
  for (Duration timeout = kFirstCallTimeout;;
       timeout = std::min(timeout + kFirstCallTimeout, kMaxCallTimeout)) {
    const Status status = co_await request_capability(object_id, includes_reader, timeout);
    if (!is_unanswered(status)) {
      co_return status;
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
}

// The requests are independent, since a manager defers one for as long as a migration is prepared.
Future<> CapabilityFetcher::renew_after_rotations(Network& network) {
  std::uint64_t known_version = network.get_credentials_version();
  std::vector<std::uint64_t> pending_ids;
  while (true) {
    co_await loop_.sleep_for(kCredentialsCheckInterval);
    if (const std::uint64_t version = network.get_credentials_version();
        std::exchange(known_version, version) != version) {
      pending_ids = store_.list_object_ids();
      log_pending_renewals(pending_ids);
    }
    std::map<std::uint64_t, Future<Status>> requests;
    for (const std::uint64_t object_id : std::exchange(pending_ids, {})) {
      requests[object_id] = request_renewal(object_id);
    }
    for (auto& entry : requests) {
      Future<Status>& request = entry.second;
      const Status status = co_await request;
      if (is_unanswered(status)) {
        pending_ids.push_back(entry.first);
      }
    }
    if (pending_ids.size() < requests.size()) {
      log_pending_renewals(pending_ids);
    }
  }
}

void CapabilityFetcher::start_replacement(std::uint64_t object_id) {
  std::erase_if(replacements_, [](const auto& entry) { return entry.second.is_ready(); });
  if (!replacements_.contains(object_id)) {
    replacements_[object_id] = replace_capability(object_id);
  }
}

// The caller that was refused repeats its request, which starts the next attempt.
Future<> CapabilityFetcher::replace_capability(std::uint64_t object_id) {
  COUNT_PROBE("metadata.capability_replaced");
  std::ignore = co_await request_renewal(object_id);
  co_await loop_.sleep_for(kRetryInterval);
}

}  // namespace twinblk
