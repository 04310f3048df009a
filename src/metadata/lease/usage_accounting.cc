#include "metadata/lease/usage_accounting.h"

#include <algorithm>
#include <utility>

namespace twinblk {
namespace {

// A host sends its last report seconds after a move, which other moves may have followed.
constexpr int kMaxReportCount = 8;

auto find_entry(const proto::UsageRecord& usage, const proto::UsageReport& report) {
  return std::ranges::find_if(usage.reports(), [&](const proto::UsageReport& stored) {
    return stored.counter_id() == report.counter_id() && stored.host() == report.host();
  });
}

}  // namespace

const proto::UsageReport* find_usage_report(const proto::UsageRecord& usage,
                                            const proto::UsageReport& report) {
  const auto entry = find_entry(usage, report);
  return entry != usage.reports().end() ? &*entry : nullptr;
}

void add_usage_report(proto::UsageRecord& usage, proto::UsageReport report,
                      const proto::UsageReport& previous) {
  proto::UsageReport base = previous;
  if (const auto entry = find_entry(usage, report); entry != usage.reports().end()) {
    base = *entry;
    usage.mutable_reports()->erase(entry);
  } else if (usage.reports_size() >= kMaxReportCount) {
    usage.mutable_reports()->erase(usage.reports().begin());
  }
  report.set_read_bytes(std::max(report.read_bytes(), base.read_bytes()));
  report.set_write_bytes(std::max(report.write_bytes(), base.write_bytes()));
  usage.set_read_bytes(usage.read_bytes() + report.read_bytes() - base.read_bytes());
  usage.set_write_bytes(usage.write_bytes() + report.write_bytes() - base.write_bytes());
  *usage.add_reports() = std::move(report);
}

}  // namespace twinblk
