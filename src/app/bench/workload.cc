#include "app/bench/workload.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/paid_io.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kGigabyte = 1'000'000'000;

struct VolumeClass {
  std::uint64_t volume_count;
  std::uint64_t paid_iops;
  std::uint64_t size_bytes;
};

constexpr std::array<VolumeClass, 9> kFullHostVolumeClasses{{{1, 20'000, 500 * kGigabyte},
                                                             {1, 8'000, 500 * kGigabyte},
                                                             {1, 5'000, 400 * kGigabyte},
                                                             {1, 4'000, 300 * kGigabyte},
                                                             {1, 3'000, 250 * kGigabyte},
                                                             {2, 2'000, 200 * kGigabyte},
                                                             {2, 1'500, 150 * kGigabyte},
                                                             {5, 1'000, 100 * kGigabyte},
                                                             {16, 500, 50 * kGigabyte}}};

// Sizes are uniform within a class.
struct SizeClass {
  double fraction;
  std::uint64_t min_block_count;
  std::uint64_t max_block_count;

  std::uint64_t get_size_count() const { return max_block_count - min_block_count + 1; }
};

constexpr std::array<SizeClass, 3> kFullHostSizeClasses{
    {{0.85, 1, 1}, {0.12, 2, 4}, {0.03, 8, 64}}};
constexpr double kFullHostWriteFraction = 0.7;

double compute_mean_paid_ios() {
  double mean = 0;
  for (const SizeClass& sizes : kFullHostSizeClasses) {
    for (std::uint64_t count = sizes.min_block_count; count <= sizes.max_block_count; ++count) {
      mean += sizes.fraction * static_cast<double>(count_paid_ios(count * kBlockSize)) /
              static_cast<double>(sizes.get_size_count());
    }
  }
  return mean;
}

std::uint64_t generate_block_count(RandomGenerator& random) {
  double fraction = random.generate_fraction();
  const SizeClass* sizes = kFullHostSizeClasses.begin();
  for (; sizes != &kFullHostSizeClasses.back() && fraction >= sizes->fraction; ++sizes) {
    fraction -= sizes->fraction;
  }
  return sizes->min_block_count + random.generate_below(sizes->get_size_count());
}

// Multiples of the golden ratio put consecutive ranks far apart.
std::uint64_t choose_stride(std::uint64_t count) {
  auto stride = static_cast<std::uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) {
    ++stride;
  }
  return stride;
}

}  // namespace

std::vector<BenchmarkVolume> make_full_host_volumes(bool include_other_hosts,
                                                    double paid_rate_scale) {
  std::vector<BenchmarkVolume> volumes;
  for (const VolumeGroup group : {VolumeGroup::kMeasured, VolumeGroup::kOtherHosts}) {
    if (group == VolumeGroup::kOtherHosts && !include_other_hosts) {
      break;
    }
    for (const VolumeClass& volume_class : kFullHostVolumeClasses) {
      for (std::uint64_t index = 0; index < volume_class.volume_count; ++index) {
        volumes.push_back({.name = fmt::format("bench-{:02}", volumes.size()),
                           .group = group,
                           .size_bytes = volume_class.size_bytes / kMiB * kMiB,
                           .paid_iops = static_cast<std::uint64_t>(std::ceil(
                               static_cast<double>(volume_class.paid_iops) * paid_rate_scale))});
      }
    }
  }
  return volumes;
}

std::vector<BenchmarkVolume> make_volumes_from_uris(BenchmarkProfile profile,
                                                    const std::vector<std::string>& nbd_uris) {
  std::vector<BenchmarkVolume> volumes;
  volumes.reserve(nbd_uris.size());
  for (const std::string& nbd_uri : nbd_uris) {
    volumes.push_back({.name = fmt::format("export-{:02}", volumes.size()), .nbd_uri = nbd_uri});
  }
  if (profile == BenchmarkProfile::kFullHost && !volumes.empty()) {
    const std::vector<BenchmarkVolume> planned = make_full_host_volumes(false);
    for (std::size_t index = 0; index < std::max(planned.size(), volumes.size()); ++index) {
      volumes[index % volumes.size()].paid_iops += planned[index % planned.size()].paid_iops;
    }
  }
  return volumes;
}

double compute_request_rate(const BenchmarkOptions& options, const BenchmarkVolume& volume) {
  return options.rate_scale * (options.profile == BenchmarkProfile::kFullHost
                                   ? static_cast<double>(volume.paid_iops) / compute_mean_paid_ios()
                                   : options.get_workload(volume).requests_per_second);
}

std::uint64_t get_max_request_block_count(const BenchmarkOptions& options,
                                          const BenchmarkVolume& volume) {
  return options.profile == BenchmarkProfile::kFullHost
             ? kFullHostSizeClasses.back().max_block_count
             : options.get_workload(volume).request_size_bytes / kBlockSize;
}

ZipfDistribution::ZipfDistribution(std::uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(integrate_density(1.5) - 1),
      max_area_(integrate_density(static_cast<double>(count) + 0.5)) {}

std::uint64_t ZipfDistribution::generate_rank(RandomGenerator& random) const {
  if (exponent_ == 0) {
    return random.generate_below(count_);
  }
  while (true) {
    const double area = min_area_ + random.generate_fraction() * (max_area_ - min_area_);
    const double value =
        std::clamp(std::round(invert_integral(area)), 1.0, static_cast<double>(count_));
    if (area >= integrate_density(value + 0.5) - std::pow(value, -exponent_)) {
      return static_cast<std::uint64_t>(value) - 1;
    }
  }
}

double ZipfDistribution::integrate_density(double value) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(value) : std::expm1(power * std::log(value)) / power;
}

double ZipfDistribution::invert_integral(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

RequestGenerator::RequestGenerator(const BenchmarkOptions& options, std::size_t volume_index,
                                   std::uint64_t block_count)
    : is_full_host_(options.profile == BenchmarkProfile::kFullHost),
      is_sequential_(!is_full_host_ &&
                     options.get_workload(options.volumes[volume_index]).is_sequential),
      write_fraction_(is_full_host_
                          ? kFullHostWriteFraction
                          : options.get_workload(options.volumes[volume_index]).write_fraction),
      requests_per_second_(compute_request_rate(options, options.volumes[volume_index])),
      block_count_(block_count),
      alignment_block_count_(
          is_full_host_ ? 1 : get_max_request_block_count(options, options.volumes[volume_index])),
      position_count_(block_count / alignment_block_count_),
      position_stride_(choose_stride(position_count_)),
      ranks_(position_count_,
             is_full_host_ ? options.full_host_zipf_exponent
                           : options.get_workload(options.volumes[volume_index]).zipf_exponent),
      random_(combine_seed(options.seed, volume_index)) {}

WorkloadRequest RequestGenerator::generate_request() {
  if (requests_per_second_ > 0) {
    arrival_seconds_ -= std::log1p(-random_.generate_fraction()) / requests_per_second_;
  }
  const std::uint64_t count =
      is_full_host_ ? generate_block_count(random_) : alignment_block_count_;
  const std::uint64_t position =
      (is_sequential_ ? sequential_request_count_++
                      : (ranks_.generate_rank(random_) + 1) * position_stride_) %
      position_count_;
  return {.range = {std::min(position * alignment_block_count_, block_count_ - count), count},
          .is_write = random_.generate_fraction() < write_fraction_,
          .arrival_time = std::chrono::duration_cast<Duration>(
              std::chrono::duration<double>(arrival_seconds_))};
}

}  // namespace twinblk
