#include "app/bench/workload.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/paid_io.h"

namespace twinblk {
namespace {

TEST(WorkloadTest, FullHostHasThirtyVolumesWithSpecifiedRates) {
  const std::vector<BenchmarkVolume> volumes = make_full_host_volumes(false);
  ASSERT_EQ(volumes.size(), 30);
  std::uint64_t total_paid_iops = 0;
  for (const BenchmarkVolume& volume : volumes) {
    total_paid_iops += volume.paid_iops;
  }
  EXPECT_EQ(total_paid_iops, 60'000);
  EXPECT_EQ(volumes.front().paid_iops, 20'000);
  EXPECT_EQ(volumes.back().paid_iops, 500);
  EXPECT_EQ(make_full_host_volumes(false, /*paid_rate_scale=*/2).back().paid_iops, 1000);
}

TEST(WorkloadTest, FullHostRequestsHaveSpecifiedMixAndPaidRate) {
  constexpr int kRequestCount = 400'000;
  constexpr std::uint64_t kBlockCount = 10'000;
  const BenchmarkOptions options{.volumes = make_full_host_volumes(false)};
  RequestGenerator generator(options, 0, kBlockCount);
  double write_count = 0;
  double small_count = 0;
  double large_count = 0;
  double paid_io_count = 0;
  WorkloadRequest request;
  for (int index = 0; index < kRequestCount; ++index) {
    request = generator.generate_request();
    ASSERT_LE(request.range.get_end(), kBlockCount);
    write_count += request.is_write ? 1 : 0;
    small_count += request.range.count == 1 ? 1 : 0;
    large_count += request.range.count >= 8 ? 1 : 0;
    paid_io_count += static_cast<double>(count_paid_ios(request.range.get_size_bytes()));
  }
  EXPECT_NEAR(write_count / kRequestCount, 0.7, 0.005);
  EXPECT_NEAR(small_count / kRequestCount, 0.85, 0.005);
  EXPECT_NEAR(large_count / kRequestCount, 0.03, 0.002);
  EXPECT_NEAR(paid_io_count / std::chrono::duration<double>(request.arrival_time).count(), 20'000,
              200);
}

TEST(WorkloadTest, SequentialOffsetsAscendAndWrapAround) {
  const BenchmarkOptions options{
      .profile = BenchmarkProfile::kSimple,
      .simple = {.request_size_bytes = 4 * kBlockSize, .is_sequential = true},
      .volumes = {{}}};
  RequestGenerator generator(options, 0, 13);
  for (const std::uint64_t expected_block : {0U, 4U, 8U, 0U, 4U}) {
    EXPECT_EQ(generator.generate_request().range, (BlockRange{expected_block, 4}));
  }
}

TEST(WorkloadTest, ZipfFrequenciesMatchDefinition) {
  constexpr int kSampleCount = 300'000;
  for (const double exponent : {0.0, 0.99, 1.0, 2.0}) {
    std::vector<double> counts(20);
    const ZipfDistribution distribution(counts.size(), exponent);
    RandomGenerator random(1);
    for (int index = 0; index < kSampleCount; ++index) {
      ++counts.at(distribution.generate_rank(random));
    }
    double total_weight = 0;
    for (std::size_t rank = 0; rank < counts.size(); ++rank) {
      total_weight += std::pow(rank + 1, -exponent);
    }
    for (std::size_t rank = 0; rank < counts.size(); ++rank) {
      const double expected = kSampleCount * std::pow(rank + 1, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

}  // namespace
}  // namespace twinblk
