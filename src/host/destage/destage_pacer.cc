#include "host/destage/destage_pacer.h"

#include <algorithm>

#include "qos/admission/volume_admission.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kCommitsPerBudgetCheck = 32;
// A steady writer's budget is also checked after each such part of it.
constexpr std::uint64_t kSteadyCheckDivisor = 64;
// While a queue delays destage, a budget for less than this keeps most of itself as a reserve.
constexpr double kAmpleBudgetSeconds = 4;
// Just below the part of the budget or record limit from which admission slows writes.
constexpr double kBehindFraction = 0.49;
// Bounds the messages to the backend's thread that report the guest's writes at its paid rate.
constexpr std::uint64_t kWriteReportsPerSecond = 200;
// Between these fractions of the dirty budget, destage's least share rises from nothing to all.
constexpr double kMinBacklogFraction = 0.85;
constexpr double kMaxBacklogFraction = 0.95;
// Outlasts a stall of destage, during which the rate controller delays nothing.
constexpr Duration kSaturationMemory = std::chrono::seconds(10);

std::uint64_t get_burst_bytes(const DirtyUsage& usage, std::uint64_t paid_iops) {
  return static_cast<std::uint64_t>(static_cast<double>(usage.budget_bytes) *
                                    usage.get_burst_fraction(paid_iops));
}

// A lower bound for the paid I/Os of the committed records above `after`.
std::uint64_t count_io_since(const DirtyIndex& index, Sequence after) {
  const Sequence committed = index.get_committed_sequence();
  return std::max(committed - after, index.get_data_bytes(after, committed) / kPaidIoBytes);
}

}  // namespace

DestagePacer::DestagePacer(LeaseScope& scope, VolumeContents& contents, Callbacks callbacks)
    : scope_(scope),
      loop_(scope.context.loop),
      contents_(contents),
      index_(contents.get_index()),
      callbacks_(std::move(callbacks)),
      throttling_updates_(follow_throttling()) {}

double DestagePacer::get_fill_fraction() const {
  const Sequence destaged = index_.get_destaged_sequence();
  const Sequence committed = index_.get_committed_sequence();
  DirtyUsage usage = callbacks_.get_usage();
  usage.cost_bytes = std::min(usage.cost_bytes, index_.get_cost_bytes(destaged, committed));
  usage.record_count = std::min(usage.record_count, committed - destaged);
  return usage.budget_bytes == 0 ? 0 : usage.get_fill_fraction(rate_.paid_iops);
}

bool DestagePacer::is_behind() const {
  const DirtyUsage usage = callbacks_.get_usage();
  return usage.budget_bytes == 0 || usage.get_fill_fraction(rate_.paid_iops) >
                                        kBehindFraction * usage.get_burst_fraction(rate_.paid_iops);
}

bool DestagePacer::is_under_pressure() const {
  if (steady_limits_) {
    return is_behind();
  }
  const Sequence destaged = index_.get_destaged_sequence();
  const Sequence committed = index_.get_committed_sequence();
  const DirtyUsage usage = callbacks_.get_usage();
  return index_.get_cost_bytes(destaged, committed) >
             get_burst_bytes(usage, rate_.paid_iops) / kPressureDivisor ||
         committed - destaged >
             compute_record_limit(usage.budget_bytes, rate_.paid_iops) / kPressureDivisor;
}

Future<> DestagePacer::follow_throttling() {
  while (true) {
    throttling_ = co_await contents_.get_backend().wait_for_throttling();
    throttling_expiry_ = loop_.get_time() + kThrottlingReportPeriod;
    if (!throttling_.is_host_saturated) {
      saturation_timer_ = loop_.sleep_for(kSaturationMemory);
    }
    if (throttling_.has_transit_queue) {
      transit_queue_timer_ = loop_.sleep_for(kSaturationMemory);
    }
    callbacks_.on_throttling();
    co_await loop_.sleep_for(kThrottledRoundDuration);
    overhead_ratio_ = callbacks_.get_overhead_ratio();
    // A guest whose writes wait for the budget has few new ones, whatever its demand.
    backlog_share_ = std::clamp(
        (get_fill_fraction() - kMinBacklogFraction) / (kMaxBacklogFraction - kMinBacklogFraction),
        0.0, 1.0);
    callbacks_.on_rate_update_due();
  }
}

std::uint64_t DestagePacer::count_guest_writes() {
  const Sequence first = std::max(counted_sequence_, index_.get_trim_sequence());
  const Sequence committed = index_.get_committed_sequence();
  if (!rate_.is_destage_urgent || !get_throttling()) {
    counted_sequence_ = committed;
    return rate_.guest_write_count;
  }
  const std::uint64_t io_count = count_io_since(index_, first);
  if (io_count < rate_.paid_iops / kWriteReportsPerSecond) {
    return rate_.guest_write_count;
  }
  counted_sequence_ = committed;
  return rate_.guest_write_count + io_count;
}

std::optional<BackendThrottling> DestagePacer::get_throttling() const {
  return loop_.get_time() < throttling_expiry_ ? std::optional(throttling_) : std::nullopt;
}

void DestagePacer::detect_latency_bound(std::uint64_t io_count, Duration duration) {
  const TimePoint throttling_time = throttling_expiry_ - kThrottlingReportPeriod;
  if (static_cast<double>(io_count) <
          static_cast<double>(rate_.paid_iops) * qos::to_seconds(duration) &&
      loop_.get_time() - throttling_time > duration / 2 &&
      get_fill_fraction() > kMinBacklogFraction) {
    latency_bound_expiry_ = loop_.get_time() + duration + kThrottlingReportPeriod;
  }
}

bool DestagePacer::is_rate_update_due() const {
  const Sequence destaged = index_.get_destaged_sequence();
  const Sequence committed = index_.get_committed_sequence();
  return committed == destaged + 1 || to_integer(committed) % kCommitsPerBudgetCheck == 0 ||
         index_.get_cost_bytes(destaged, committed) >= min_pressure_cost_bytes_;
}

void DestagePacer::update_steady_limits(const DirtyUsage& usage, std::uint64_t paid_iops) {
  const TimePoint now = loop_.get_time();
  const Sequence first = std::max(metered_sequence_, index_.get_trim_sequence());
  metered_sequence_ = index_.get_committed_sequence();
  paid_io_meter_.record_amount(static_cast<double>(count_io_since(index_, first)), now);
  cost_meter_.record_amount(static_cast<double>(index_.get_cost_bytes(first, metered_sequence_)),
                            now);
  steady_limits_.reset();
  const double cost_rate = cost_meter_.get_rate(now);
  const bool needs_reserve =
      (has_transit_queue() || get_throttling()) &&
      static_cast<double>(usage.budget_bytes) < kAmpleBudgetSeconds * cost_rate;
  if (usage.budget_bytes != 0 && !is_backend_saturated() && !needs_reserve &&
      paid_io_meter_.get_rate(now) <= static_cast<double>(paid_iops) &&
      loop_.get_cluster_version().allows(Release::kVersion2)) {
    steady_limits_ = compute_steady_limits(usage, paid_iops, cost_rate);
  }
}

void DestagePacer::update_rate() {
  VolumeRate rate = scope_.metadata.get_rate();
  const DirtyUsage usage = callbacks_.get_usage();
  update_steady_limits(usage, rate.paid_iops);
  rate.is_destage_urgent = is_under_pressure();
  rate.overhead_ratio = overhead_ratio_;
  rate.guest_write_count = count_guest_writes();
  if (rate.is_destage_urgent) {
    rate.destage_share = backlog_share_;
  }
  if (std::exchange(rate_, rate) != rate) {
    contents_.get_backend().set_rate(rate);
  }
  if (steady_limits_ && !rate.is_destage_urgent) {
    min_pressure_cost_bytes_ =
        index_.get_cost_bytes(index_.get_destaged_sequence(), index_.get_committed_sequence()) +
        usage.budget_bytes / kSteadyCheckDivisor;
    return;
  }
  // A record costs at least two blocks.
  const std::uint64_t budget_bytes = get_burst_bytes(usage, rate.paid_iops);
  min_pressure_cost_bytes_ =
      rate.is_destage_urgent
          ? 0
          : std::min(budget_bytes,
                     2 * kBlockSize * compute_record_limit(budget_bytes, rate.paid_iops)) /
                kPressureDivisor;
}

}  // namespace twinblk
