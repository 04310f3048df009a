#include "manager/status/certificate_expiry.h"

#include <chrono>
#include <map>

#include "base/synchronization.h"
#include "proto/security.pb.h"

namespace twinblk {
namespace {

using std::chrono::seconds;

constexpr std::chrono::days kWarningPeriod(30);
constexpr Duration kCallTimeout = seconds(1);
constexpr std::uint64_t kMaxConcurrentCallCount = 256;

Future<> query_node(ManagerContext& context, Semaphore& call_limit, Endpoint endpoint,
                    std::map<std::string, seconds>& lifetimes) {
  const Semaphore::Permit permit = co_await call_limit.acquire();
  const proto::GetCertificateLifetimeRequest request;
  const auto response =
      co_await context.call_shard<proto::CertificateLifetime>(endpoint, request, kCallTimeout);
  if (response.is_ok() && response->has_remaining_seconds()) {
    lifetimes[endpoint.name] = seconds(response->remaining_seconds());
  }
}

}  // namespace

Future<std::vector<std::string>> list_expiring_certificates(
    ManagerContext& context, std::map<std::string, seconds> lifetimes) {
  std::vector<std::string> descriptions;
  if (!context.network.get_certificate_lifetime()) {
    co_return descriptions;
  }
  Future<MemberCertificates> members = context.store.list_member_certificates();
  Semaphore call_limit(kMaxConcurrentCallCount);
  std::vector<Future<>> queries;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (!node.is_removed() && !lifetimes.contains(name)) {
      queries.push_back(
          query_node(context, call_limit, {name, node.shards(0).address()}, lifetimes));
    }
  }
  for (Future<>& query : queries) {
    co_await query;
  }
  const MemberCertificates certificates = co_await members;
  // A member can have the name of a node.
  for (const auto& [name, certificate] : certificates) {
    if (certificate) {
      seconds& shortest = lifetimes.try_emplace(name, certificate->lifetime).first->second;
      shortest = std::min(shortest, certificate->lifetime);
    }
  }
  for (const auto& [name, lifetime] : lifetimes) {
    if (lifetime < kWarningPeriod) {
      const auto days = std::chrono::ceil<std::chrono::days>(lifetime).count();
      descriptions.push_back(fmt::format(
          "the certificate of {} or its authority {}; replace it with `twinblk certificate issue`",
          name, days > 0 ? fmt::format("expires within {} days", days) : "has expired"));
    }
  }
  co_return descriptions;
}

}  // namespace twinblk
