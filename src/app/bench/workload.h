#pragma once

#include <cstdint>
#include <vector>

#include "app/bench/benchmark.h"
#include "app/bench/random_generator.h"
#include "base/types.h"

namespace twinblk {

// The open-loop request rate of a volume, or zero for a closed loop.
double compute_request_rate(const BenchmarkOptions& options, const BenchmarkVolume& volume);

// The longest request. A working set has at least this many blocks.
std::uint64_t get_max_request_block_count(const BenchmarkOptions& options,
                                          const BenchmarkVolume& volume);

// Draws ranks from 0 through count - 1, with probability proportional to (rank + 1)^-exponent, in
// constant time and memory (rejection-inversion, by Hörmann and Derflinger).
class ZipfDistribution {
 public:
  ZipfDistribution(std::uint64_t count, double exponent);

  std::uint64_t generate_rank(RandomGenerator& random) const;

 private:
  double integrate_density(double value) const;
  double invert_integral(double area) const;

  std::uint64_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
};

struct WorkloadRequest {
  BlockRange range;
  bool is_write = false;
  Duration arrival_time{0};  // Since the start of the load. Always zero in a closed loop.
};

// The requests of one volume, within its first `block_count` blocks.
class RequestGenerator {
 public:
  RequestGenerator(const BenchmarkOptions& options, std::size_t volume_index,
                   std::uint64_t block_count);

  WorkloadRequest generate_request();

 private:
  bool is_full_host_;
  bool is_sequential_;
  double write_fraction_;
  double requests_per_second_;
  std::uint64_t block_count_;
  std::uint64_t alignment_block_count_;
  std::uint64_t position_count_;
  std::uint64_t position_stride_;  // Coprime to position_count_, so it permutes the ranks.
  ZipfDistribution ranks_;
  RandomGenerator random_;
  double arrival_seconds_ = 0;
  std::uint64_t sequential_request_count_ = 0;
};

}  // namespace twinblk
