#pragma once

#include <chrono>
#include <cstdint>

#include "base/types.h"

namespace twinblk::qos {

// The paid IOPS that a host accepts for each shard by default. One was CPU-bound at 62,000.
inline constexpr std::uint64_t kHostShardIops = 60'000;

// The targets, gains and windows of the control law (docs/design/rate-control.md). They decide
// rates and latencies, but no promise about data depends on them, so the safety simulations
// randomize them. journal/decisions/control-law.md has the measurements.
struct Tuning {
  // VolumePacer and StorePacer.
  struct Pacing {
    // Without this margin, a volume that runs at exactly its paid rate never repays a backlog.
    double reservation_margin = 1.02;
    // A window holds this much of the reservation, or of the present rate if that is more. So it
    // grows only while the latency is below the lead that a deadline can give another volume.
    Duration reserved_window = std::chrono::milliseconds(250);
    Duration spare_window = std::chrono::milliseconds(100);
    // The bytes that are reserved for maintenance, for each byte of destage. Under uniform
    // overwrites and the usual garbage allowance, collection reads two and writes one.
    double maintenance_factor = 4;
  } pacing;

  // PriceController: the queue of a drive.
  struct Drive {
    Duration target_read_delay = std::chrono::milliseconds(1);
    Duration target_write_delay = std::chrono::milliseconds(10);  // Writes arrive in larger steps.
    double proportional_gain = 0.35;
    double integral_gain = 0.06;
    double idle_gain = 0.15;
    double divisor_gain = 0.3;  // Low, because the divisor also moves reads between replicas.
  } drive;

  // LatencyPrice: the queues between a volume and the drives, in CPUs and links.
  struct Path {
    // The reduction of the traffic in one interval, as a fraction, for each target of excess delay.
    double gain = 0.04;
    // After t seconds below the target, the traffic grows by growth + growth_acceleration * t a
    // second.
    double growth = 0.15;
    double growth_acceleration = 0.3;
  } path;

  // ShardMonitor: the event loop of a host shard.
  struct Shard {
    Duration target_delay = std::chrono::microseconds(500);
    Duration interval = std::chrono::milliseconds(50);
    // A volume is starved if, for so many intervals, it misses its reservation with so many pending
    // requests, at a latency of at most this multiple of the loop's delay.
    int min_starved_interval_count = 8;
    double min_request_count = 4;
    double max_latency_factor = 16;
    // The nth interval without a starved volume raises the limits by n times this fraction.
    double limit_growth = 0.02;
  } shard;
};

// The tuning of this thread. Only simulations modify it.
inline Tuning& get_tuning() {
  static thread_local constinit Tuning tuning;
  return tuning;
}

}  // namespace twinblk::qos
