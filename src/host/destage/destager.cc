#include "host/destage/destager.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "qos/admission/volume_admission.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kPrefetchDistance = 4;
constexpr std::uint64_t kCommitsPerBudgetCheck = 32;
// Bounds the messages to the backend's thread that report the guest's writes at its paid rate.
constexpr std::uint64_t kWriteReportsPerSecond = 200;
// Between these fractions of the dirty budget, destage's least share rises from nothing to all.
constexpr double kMinBacklogFraction = 0.85;
constexpr double kMaxBacklogFraction = 0.95;
constexpr Duration kStalledWriteDuration = std::chrono::seconds(10);
// Outlasts a stall of destage, during which the rate controller delays nothing.
constexpr Duration kSaturationMemory = std::chrono::seconds(10);

std::uint64_t get_burst_bytes(const DirtyUsage& usage, std::uint64_t paid_iops) {
  return static_cast<std::uint64_t>(static_cast<double>(usage.budget_bytes) *
                                    usage.get_burst_fraction(paid_iops));
}

}  // namespace

Destager::Destager(LeaseScope& scope, VolumeContents& contents, VolumeStatistics& statistics,
                   Callbacks callbacks)
    : scope_(scope),
      loop_(scope.context.loop),
      contents_(contents),
      index_(contents.get_index()),
      statistics_(statistics),
      callbacks_(std::move(callbacks)),
      throttling_updates_(follow_throttling()) {}

Status Destager::get_status() const {
  const Duration write_duration =
      write_start_times_.empty() ? Duration() : loop_.get_time() - *write_start_times_.begin();
  if (write_duration >= kStalledWriteDuration) {
    return make_error(ErrorCode::kTimeout, "a write has waited for the backend for duration_s={}",
                      write_duration / std::chrono::seconds(1));
  }
  return status_;
}

double Destager::get_fill_fraction() const {
  const Sequence destaged = index_.get_destaged_sequence();
  const Sequence committed = index_.get_committed_sequence();
  DirtyUsage usage = callbacks_.get_usage();
  usage.cost_bytes = std::min(usage.cost_bytes, index_.get_cost_bytes(destaged, committed));
  usage.record_count = std::min(usage.record_count, committed - destaged);
  return usage.budget_bytes == 0 ? 0 : usage.get_fill_fraction(rate_.paid_iops);
}

bool Destager::is_under_pressure() const {
  const Sequence destaged = index_.get_destaged_sequence();
  const Sequence committed = index_.get_committed_sequence();
  const DirtyUsage usage = callbacks_.get_usage();
  return index_.get_cost_bytes(destaged, committed) >
             get_burst_bytes(usage, rate_.paid_iops) / kPressureDivisor ||
         committed - destaged >
             compute_record_limit(usage.budget_bytes, rate_.paid_iops) / kPressureDivisor;
}

Future<> Destager::follow_throttling() {
  while (true) {
    throttling_ = co_await contents_.get_backend().wait_for_throttling();
    throttling_expiry_ = loop_.get_time() + kThrottlingReportPeriod;
    if (!throttling_.is_host_saturated) {
      saturation_timer_ = loop_.sleep_for(kSaturationMemory);
    }
    handle_throttling();
    co_await loop_.sleep_for(kThrottledRoundDuration);
    overhead_ratio_ = callbacks_.get_overhead_ratio();
    // A guest whose writes wait for the budget has few new ones, whatever its demand.
    backlog_share_ = std::clamp(
        (get_fill_fraction() - kMinBacklogFraction) / (kMaxBacklogFraction - kMinBacklogFraction),
        0.0, 1.0);
    handle_new_work();
  }
}

std::uint64_t Destager::count_guest_writes() {
  const Sequence first = std::max(counted_sequence_, index_.get_trim_sequence());
  const Sequence committed = index_.get_committed_sequence();
  if (!rate_.is_destage_urgent || !get_throttling()) {
    counted_sequence_ = committed;
    return rate_.guest_write_count;
  }
  const std::uint64_t io_count =
      std::max(committed - first, index_.get_data_bytes(first, committed) / kPaidIoBytes);
  if (io_count < rate_.paid_iops / kWriteReportsPerSecond) {
    return rate_.guest_write_count;
  }
  counted_sequence_ = committed;
  return rate_.guest_write_count + io_count;
}

std::optional<BackendThrottling> Destager::get_throttling() const {
  return loop_.get_time() < throttling_expiry_ ? std::optional(throttling_) : std::nullopt;
}

void Destager::detect_latency_bound(std::uint64_t io_count, Duration duration) {
  const TimePoint throttling_time = throttling_expiry_ - kThrottlingReportPeriod;
  if (static_cast<double>(io_count) <
          static_cast<double>(rate_.paid_iops) * qos::to_seconds(duration) &&
      loop_.get_time() - throttling_time > duration / 2 &&
      get_fill_fraction() > kMinBacklogFraction) {
    latency_bound_expiry_ = loop_.get_time() + duration + kThrottlingReportPeriod;
  }
}

void Destager::handle_commit() {
  const Sequence destaged = index_.get_destaged_sequence();
  const Sequence committed = index_.get_committed_sequence();
  if (committed == destaged + 1 || to_integer(committed) % kCommitsPerBudgetCheck == 0 ||
      index_.get_cost_bytes(destaged, committed) >= min_pressure_cost_bytes_) {
    handle_new_work();
  }
}

void Destager::handle_new_work() {
  became_dirty_.notify_all();
  VolumeRate rate = scope_.metadata.get_rate();
  rate.is_destage_urgent = is_under_pressure();
  rate.overhead_ratio = overhead_ratio_;
  rate.is_destage_periodic = is_periodic_;
  rate.guest_write_count = count_guest_writes();
  if (rate.is_destage_urgent) {
    rate.destage_share = backlog_share_;
    became_urgent_.notify_all();
  }
  if (std::exchange(rate_, rate) != rate) {
    contents_.get_backend().set_rate(rate);
  }
  // A record costs at least two blocks.
  const std::uint64_t budget_bytes = get_burst_bytes(callbacks_.get_usage(), rate.paid_iops);
  min_pressure_cost_bytes_ =
      rate.is_destage_urgent
          ? 0
          : std::min(budget_bytes,
                     2 * kBlockSize * compute_record_limit(budget_bytes, rate.paid_iops)) /
                kPressureDivisor;
}

void Destager::request_cut(Sequence cut) {
  cuts_.insert(cut);
  became_urgent_.notify_all();
}

Future<Status> Destager::write_extents(std::vector<Extent> extents) {
  if (extents.empty()) {
    co_return Status();
  }
  std::uint64_t size_bytes = 0;
  for (const Extent& extent : extents) {
    size_bytes += extent.data.bytes.get_size();
  }
  co_await loop_.yield_to_requests();
  if (scope_.is_ended) {
    co_return Status(ErrorCode::kUnavailable, "the lease has ended");
  }
  const auto start_time = write_start_times_.insert(loop_.get_time());
  const absl::Cleanup erase_start_time = [&] { write_start_times_.erase(start_time); };
  const std::uint64_t io_count = std::max(extents.size(), count_paid_ios(size_bytes));
  const Status status = co_await contents_.get_backend().write(std::move(extents));
  write_duration_ = loop_.get_time() - *start_time;
  detect_latency_bound(io_count, write_duration_);
  if (status.is_ok()) {
    statistics_.destaged_bytes += size_bytes;
  } else {
    handle_failure(status);
  }
  co_return status;
}

void Destager::handle_failure(const Status& status) {
  if (!scope_.is_ended) {
    spdlog::warn("volume={}: destage failed: {}", scope_.metadata.get_record().name(), status);
    scope_.end_session();
  }
}

Future<> Destager::mark_destaged(Sequence sequence) {
  for (std::uint64_t count = 0; index_.get_destaged_sequence() < sequence; ++count) {
    if (count % kRecordsPerSlice == 0) {
      co_await loop_.yield_to_requests();
    }
    contents_.prefetch_record(index_.get_destaged_sequence() + kPrefetchDistance);
    contents_.mark_next_destaged();
  }
}

}  // namespace twinblk
