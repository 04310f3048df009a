#include "qos/depth_controller.h"

#include <bit>
#include <utility>

#include "qos/signals.h"
namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr int kUnloadedDepth = 1;
constexpr double kMinDepth = 2;
constexpr double kMaxDepth = 256;
// The target latency is the baseline times this factor, plus the allowance.
constexpr double kLatencyFactor = 1.5;
constexpr double kDeviceQueueFactor = 2;  // Times the target.
// The allowance covers the thread's late completions. It is a fraction of the reads' lowest budget.
constexpr double kMinAllowanceSeconds = 100e-6;
constexpr double kAllowanceFraction = 0.15;
constexpr Duration kBudgetPeriod = 2s;
// The change of the depth's logarithm in one round trip, at most.
constexpr double kGain = 0.1;
// A busy thread sees completions late, so the latency alone would make the depth too small.
constexpr double kIdleDeviceFactor = 1.3;
// A probe idles the device for about one latency.
constexpr Duration kMinProbeInterval = 50ms;
constexpr int kProbeIntervalLatencyCount = 100;
constexpr int kMaxSampleCount = 8;

}  // namespace

std::size_t DepthController::get_class_index(Operation operation) {
  return (operation.is_write ? kSizeClassCount : 0) +
         std::min<std::size_t>(std::bit_width(operation.cost - 1), kSizeClassCount - 1);
}

void DepthController::record_latency_budget(Duration budget, TimePoint now) {
  if (now >= budget_period_end_) {
    previous_latency_budget_ = std::exchange(latency_budget_, kMaxSlack);
    budget_period_end_ = now + kBudgetPeriod;
  }
  latency_budget_ = std::min(latency_budget_, budget);
}

bool DepthController::may_start(Operation operation, TimePoint now) const {
  const bool is_probe = baselines_[get_class_index(operation)].next_probe_time <= now;
  return active_count_ < (is_probe ? kUnloadedDepth : static_cast<int>(depth_));
}

bool DepthController::record_start(Operation operation, TimePoint now) {
  if (++active_count_ > kUnloadedDepth) {
    return false;
  }
  Baseline& baseline = baselines_[get_class_index(operation)];
  const Duration interval =
      baseline.sample_count < kMaxSampleCount ? 0s : kProbeIntervalLatencyCount * baseline.latency;
  baseline.next_probe_time = now + std::clamp<Duration>(interval, kMinProbeInterval, 2s);
  return true;
}

void DepthController::start_completion_batch() {
  batch_remainder_ = active_count_ >= static_cast<int>(depth_) ? active_count_ : 0;
}

void DepthController::record_completion(Operation operation, bool was_unloaded, Duration latency,
                                        bool has_waiter) {
  --active_count_;
  Duration& baseline = baselines_[get_class_index(operation)].latency;
  int& sample_count = baselines_[get_class_index(operation)].sample_count;
  if (was_unloaded) {
    // The first samples are averaged, because one fast operation would keep the depth too small.
    // Later the cap keeps one stall from deepening the queue for long.
    sample_count = std::min(sample_count + 1, kMaxSampleCount);
    const bool is_established = sample_count == kMaxSampleCount;
    baseline +=
        ((is_established ? std::min(latency, 4 * baseline) : latency) - baseline) / sample_count;
  }
  const double allowance_seconds = std::max(
      kMinAllowanceSeconds,
      kAllowanceFraction * to_seconds(std::min(latency_budget_, previous_latency_budget_)));
  const double target_seconds = kLatencyFactor * to_seconds(baseline) + allowance_seconds;
  // A depth that exceeds the whole load leaves no waiter, however long the queue in the device is.
  const bool has_device_queue = sample_count > 0 && active_count_ >= kMinDepth &&
                                to_seconds(latency) > kDeviceQueueFactor * target_seconds;
  if (has_waiter || has_device_queue) {
    depth_ *= has_waiter && --batch_remainder_ == 0 ? kIdleDeviceFactor : 1;
    const double error = std::max(1 - to_seconds(latency) / target_seconds, -1.0);
    depth_ = std::clamp(depth_ + kGain * error, kMinDepth, kMaxDepth);
  }
}

}  // namespace twinblk::qos
