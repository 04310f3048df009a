#include "qos/path_monitor.h"

#include <algorithm>

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr int kSampleCount = 32;
constexpr Duration kMinQueueDelay = 2ms;
// A request and its response wait for this many iterations of the host's own loop, at most.
constexpr int kMaxIterationCount = 4;
constexpr Duration kMeasurementInterval = 10ms;
// Outlasts the gaps between the commits of a volume.
constexpr Duration kQueueMemory = 1s;

}  // namespace

void PathMonitor::record_delay(Duration delay, TimePoint now) {
  mean_delay_ += (delay - mean_delay_) / kSampleCount;
  if (mean_delay_ > kMinQueueDelay / 2 && !measurement_.is_pending()) {
    measurement_ = measure_loop_delay();
  }
  if (mean_delay_ > kMinQueueDelay) {
    delay_expiry_ = now + kQueueMemory;
  }
  if (mean_delay_ > kMinQueueDelay + kMaxIterationCount * loop_delay_) {
    queue_expiry_ = now + kQueueMemory;
  }
}

Future<> PathMonitor::measure_loop_delay() {
  const TimePoint start_time = loop_.get_time();
  co_await loop_.yield();
  loop_delay_ = std::max(loop_.get_time() - start_time, loop_delay_ - loop_delay_ / kSampleCount);
  co_await loop_.sleep_for(kMeasurementInterval);
}

}  // namespace twinblk::qos
