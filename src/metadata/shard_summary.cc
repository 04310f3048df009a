#include "metadata/shard_summary.h"

#include <algorithm>

namespace twinblk {
namespace {

// With a summary's greatest age, it is below the age at which `status` reports a request.
constexpr std::uint64_t kSlowRequestAgeMs = 5000;

bool has_findings(const proto::VolumeReport& report) {
  const auto is_unusual = [](const std::string& reason) {
    return reason != "limit" && reason != "dirty_budget";
  };
  return !report.is_serving() || !report.problem().empty() || !report.guest_problem().empty() ||
         report.single_copy_bytes() > 0 ||
         report.activity().oldest_request_age_ms() >= kSlowRequestAgeMs ||
         std::ranges::any_of(report.throttle_reasons(), is_unusual);
}

}  // namespace

std::optional<proto::ShardSummary> summarize_host_report(const proto::HostReport& report) {
  if (!report.device_error().empty()) {
    return std::nullopt;
  }
  proto::ShardSummary summary;
  summary.set_incarnation(report.incarnation());
  if (!report.read_cache_error().empty() || !report.journal_error().empty() ||
      std::ranges::any_of(report.volumes(), has_findings)) {
    summary.set_has_findings(true);
    return summary;
  }
  for (const proto::VolumeReport& volume : report.volumes()) {
    summary.set_volume_digest(summary.volume_digest() + hash_volume_id(volume.volume_id()));
    summary.set_used_bytes(summary.used_bytes() + volume.usage().used_bytes());
    summary.set_dirty_bytes(summary.dirty_bytes() + volume.dirty_bytes());
  }
  return summary;
}

}  // namespace twinblk
