#include "host/volume/usage_counter.h"

#include <tuple>

#include "host/volume/volume_metadata.h"
#include "metadata/lease/usage_accounting.h"

namespace twinblk {
namespace {

// 150,000 busy volumes make 170 etcd writes a second.
constexpr Duration kStoreInterval = std::chrono::minutes(15);
// The transactions of the volume's next host come first.
constexpr Duration kFinalStoreDelay = std::chrono::seconds(2);

Future<> wait_until_moved(VolumeMetadata& metadata) {
  while (metadata.get_local_generation() != 0 || !metadata.get_usage().has_unstored_counts()) {
    co_await metadata.wait_for_change();
  }
}

}  // namespace

UsageCounter::UsageCounter(const proto::Copy& process, const proto::VolumeRecord& record,
                           const VolumeStatistics& statistics)
    : record_(record), statistics_(statistics) {
  sent_report_.set_host(process.host());
  sent_report_.set_counter_id(process.incarnation() +
                              static_cast<std::uint64_t>(record.revision()));
}

void UsageCounter::set_used_bytes(std::uint64_t used_bytes, Epoch lease_epoch) {
  used_bytes_ = used_bytes;
  used_bytes_epoch_ = lease_epoch;
}

std::optional<std::uint64_t> UsageCounter::find_used_bytes() const {
  const bool is_holder = record_.lease().host() == sent_report_.host() &&
                         Epoch{record_.lease().epoch()} == used_bytes_epoch_;
  return is_holder ? std::optional(used_bytes_) : std::nullopt;
}

proto::UsageReport UsageCounter::make_report() const {
  proto::UsageReport report = sent_report_;
  report.set_read_bytes(statistics_.reads.hit_bytes + statistics_.reads.miss_bytes);
  report.set_write_bytes(statistics_.write_bytes);
  return report;
}

void UsageCounter::fill_request(proto::UpdateLeaseRequest& request) {
  if (const std::optional<std::uint64_t> used_bytes = find_used_bytes()) {
    request.set_used_bytes(*used_bytes);
  }
  // The empty report of a mirror would displace that of a host with a guest.
  if (record_.attachment().host() == sent_report_.host() || request.has_migration_step() ||
      has_unstored_counts()) {
    *request.mutable_previous_usage() = std::exchange(sent_report_, make_report());
    *request.mutable_usage() = sent_report_;
  }
}

proto::UsageRecord UsageCounter::compute_totals() const {
  proto::UsageRecord usage = record_.usage();
  add_usage_report(usage, make_report(), sent_report_);
  usage.clear_reports();
  usage.set_used_bytes(find_used_bytes().value_or(usage.used_bytes()));
  return usage;
}

bool UsageCounter::has_unstored_counts() const {
  const proto::UsageReport* stored = find_usage_report(record_.usage(), sent_report_);
  if (stored == nullptr) {
    return false;
  }
  const proto::UsageReport report = make_report();
  return report.read_bytes() > stored->read_bytes() || report.write_bytes() > stored->write_bytes();
}

bool has_unstored_usage(VolumeMetadata& metadata) {
  return !metadata.is_deleted() && metadata.get_usage().has_unstored_counts();
}

Future<> store_usage(VolumeMetadata& metadata) {
  if (has_unstored_usage(metadata)) {
    proto::UpdateLeaseRequest request;
    request.mutable_report_usage();
    std::ignore = co_await metadata.update_lease(std::move(request));
  }
}

Future<> store_usage_continuously(EventLoop& loop, VolumeMetadata& metadata) {
  while (!metadata.is_deleted()) {
    co_await wait_at_most(loop, kStoreInterval, wait_until_moved(metadata));
    co_await loop.sleep_for(kFinalStoreDelay);
    co_await store_usage(metadata);
  }
}

}  // namespace twinblk
