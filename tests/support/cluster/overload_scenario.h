#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "support/cluster/load_scenario.h"
#include "support/cluster/random_scenario.h"

namespace twinblk {

enum class Bottleneck : std::uint8_t { kHostCpu, kStorageCpu, kCacheDevice, kBackend };

struct OverloadOptions {
  Bottleneck bottleneck = Bottleneck::kHostCpu;
  std::size_t large_count = 4;
  std::size_t small_count = 4;
  GuestLoad large_load{.queue_depth = 256};
  double reservation_fraction = 0.7;  // The sum of the paid rates, divided by the peak.
  // The reference for the paid rates and the goodput. A test states the median of the logged
  // measured_peak_iops over 15 seeds, so that slower code cannot lower it. Raise it when the code
  // becomes faster. Without it, the scenario uses the peak that it measures.
  std::optional<double> peak_iops;
};

// Large volumes that can overload one resource, and small ones that offer their paid rates. All are
// on host0. Construction runs the large volumes with shallow queues, sells a part of the peak
// goodput, and leaves only the small volumes running.
class OverloadScenario : public LoadScenario {
 public:
  // Below this fraction of its reference, a rate has collapsed.
  static constexpr double kMinLiveFraction = 0.5;

  // The goodput divided by the peak, and the worst two-second windows divided by the paid rates.
  struct Rates {
    double goodput_of_peak = 0;
    double large_window = 0;
    double small_window = 0;
  };

  OverloadScenario(std::uint64_t seed, const OverloadOptions& options);

  const std::vector<LoadedVolume*>& get_large_volumes() const { return large_volumes_; }
  const std::vector<LoadedVolume*>& get_small_volumes() const { return small_volumes_; }
  void set_overloaded(bool is_overloaded);
  double compute_goodput_of_peak(TimeInterval interval) const;

  // It runs the simulator.
  Rates measure_rates();
  // Detects a collapse: under overload, the cluster must deliver half of its peak, and each volume
  // half of its paid rate. Call it some seconds after the last fault. It runs the simulator.
  Status check_goodput();

 private:
  GuestLoad large_load_;
  std::vector<LoadedVolume*> large_volumes_;
  std::vector<LoadedVolume*> small_volumes_;
  double peak_iops_ = 0;
};

OverloadOptions choose_overload_options(RandomSource& random);
// Runs one to three faults in turn, and then the time that recovery may take.
void run_random_faults(OverloadScenario& scenario, RandomSource& random);

// Overloads a random resource, and injects random faults that the load outlasts.
SeedResult run_random_overload(std::uint64_t seed);

}  // namespace twinblk
