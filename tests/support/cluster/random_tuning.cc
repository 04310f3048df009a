#include "support/cluster/random_tuning.h"

#include <cmath>

#include "support/simulator/random_source.h"

namespace twinblk {

RandomTuning::RandomTuning(std::uint64_t seed) {
  RandomSource random(seed);
  // Each factor is between 1/4 and 4.
  const auto generate_percent = [&random] {
    return static_cast<int>(25 * std::exp2(static_cast<double>(random.generate_below(17)) / 4));
  };
  const auto scale_values = [&](auto&... values) {
    ((values = values * generate_percent() / 100), ...);
  };
  auto& [pacing, drive, path, shard] = qos::get_tuning();
  scale_values(pacing.reserved_window, pacing.spare_window, pacing.maintenance_factor);
  pacing.reservation_margin = 1 + (pacing.reservation_margin - 1) * generate_percent() / 100;
  scale_values(drive.target_read_delay, drive.target_write_delay, drive.proportional_gain,
               drive.integral_gain, drive.idle_gain, drive.divisor_gain);
  scale_values(path.gain, path.growth, path.growth_acceleration);
  scale_values(shard.target_delay, shard.interval, shard.min_starved_interval_count,
               shard.min_request_count, shard.max_latency_factor, shard.limit_growth);
}

}  // namespace twinblk
