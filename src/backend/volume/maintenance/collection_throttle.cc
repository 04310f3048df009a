#include "backend/volume/maintenance/collection_throttle.h"

#include <cmath>

namespace twinblk::stripe {
namespace {

constexpr double kMaxUtilization = 0.8;
// A sample starts one round for each such part of the thread's time below kMaxUtilization.
constexpr double kUtilizationPerRound = 0.25;

}  // namespace

bool CollectionThrottle::try_start_round(TimePoint now) {
  if (now >= sample_time_ + kSampleInterval) {
    const Duration previous = std::exchange(sampled_busy_duration_, get_busy_duration_());
    const double utilization = std::chrono::duration<double>(sampled_busy_duration_ - previous) /
                               (now - std::exchange(sample_time_, now));
    available_round_count_ =
        static_cast<int>(std::ceil((kMaxUtilization - utilization) / kUtilizationPerRound));
  }
  return available_round_count_-- > 0;
}

}  // namespace twinblk::stripe
