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

bool has_recovered_usage(VolumeMetadata& metadata) {
  const UsageCounter& usage = metadata.get_usage();
  return usage.find_recovered_report() &&
         metadata.get_record().lease().host() == usage.make_report().host();
}

Future<> wait_until_due(VolumeMetadata& metadata) {
  while ((metadata.get_local_generation() != 0 || !metadata.get_usage().has_unstored_counts()) &&
         !has_recovered_usage(metadata)) {
    co_await metadata.wait_for_change();
  }
}

bool exceeds_stored_report(const proto::UsageRecord& usage, const proto::UsageReport& report) {
  const proto::UsageReport* stored = find_usage_report(usage, report);
  return stored != nullptr && (report.read_bytes() > stored->read_bytes() ||
                               report.write_bytes() > stored->write_bytes());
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
  if (!request.has_usage() && (record_.attachment().host() == sent_report_.host() ||
                               request.has_migration_step() || has_unstored_counts())) {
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
  return exceeds_stored_report(record_.usage(), make_report());
}

void UsageCounter::add_recovered_report(const proto::UsageReport& report) {
  if (report.counter_id() != sent_report_.counter_id() || report.host() != sent_report_.host()) {
    std::erase_if(recovered_reports_, [&](const proto::UsageReport& known) {
      return known.SerializeAsString() == report.SerializeAsString();
    });
    recovered_reports_.push_back(report);
  }
  std::erase_if(recovered_reports_, [this](const proto::UsageReport& known) {
    return !exceeds_stored_report(record_.usage(), known);
  });
}

std::optional<proto::UsageReport> UsageCounter::find_recovered_report() const {
  for (const proto::UsageReport& report : recovered_reports_) {
    if (exceeds_stored_report(record_.usage(), report)) {
      return report;
    }
  }
  return std::nullopt;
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

Future<> store_recovered_usage(VolumeMetadata& metadata) {
  if (!metadata.is_deleted() && has_recovered_usage(metadata)) {
    proto::UpdateLeaseRequest request;
    request.mutable_report_usage();
    *request.mutable_usage() = *metadata.get_usage().find_recovered_report();
    std::ignore = co_await metadata.update_lease(std::move(request));
  }
}

Future<> store_usage_continuously(EventLoop& loop, VolumeMetadata& metadata) {
  while (!metadata.is_deleted()) {
    co_await wait_at_most(loop, kStoreInterval, wait_until_due(metadata));
    co_await loop.sleep_for(kFinalStoreDelay);
    co_await store_recovered_usage(metadata);
    co_await store_usage(metadata);
  }
}

}  // namespace twinblk
