#include "random_faults.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "support/simulator/environment.h"

namespace twinblk::testing {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 40;
constexpr std::uint64_t kPartitionCount = 8;

// The parameter selects a partition of the seeds, so that ctest runs them in parallel.
class RandomSeedsTest : public ::testing::TestWithParam<std::uint64_t> {};

// TWINBLK_FIRST_SEED and TWINBLK_SEED_COUNT select other seeds; SPDLOG_LEVEL=info lists the faults.
void run_seed_partition(std::uint64_t partition_index, DeviceFaults device_faults) {
  const std::uint64_t first_seed = read_environment_integer("TWINBLK_FIRST_SEED", 1);
  const std::uint64_t end_seed =
      first_seed + read_environment_integer("TWINBLK_SEED_COUNT", kDefaultSeedCount);
  for (std::uint64_t seed = first_seed + partition_index; seed < end_seed;
       seed += kPartitionCount) {
    const Result<std::uint64_t> result = run_random_faults(seed, device_faults);
    EXPECT_TRUE(result.is_ok()) << "seed=" << seed << ": " << result.get_status().get_message();
  }
  for (const auto& [name, count] : get_probe_counts()) {
    ::testing::Test::RecordProperty(name, std::to_string(count));
  }
}

TEST_P(RandomSeedsTest, ResultsMatchModelAndRedundancyReturns) {
  run_seed_partition(GetParam(), DeviceFaults::kOneNodeLosesData);
}

TEST_P(RandomSeedsTest, ExchangedDevicesServeNoOldDataAndGroupsRecover) {
  run_seed_partition(GetParam(), DeviceFaults::kAnyNodesExchangeDevices);
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, RandomSeedsTest,
                         ::testing::Range<std::uint64_t>(0, kPartitionCount));

TEST(BackendCoverageTest, SeedsReachEveryMainRecoveryBranch) {
  for (std::uint64_t seed = 1; seed <= kDefaultSeedCount; ++seed) {
    EXPECT_TRUE(run_random_faults(seed).is_ok()) << "seed=" << seed;
  }
  for (const char* name : {"backend.hedged_read_won",
                           "backend.write_repeated_for_new_placement",
                           "placement.replacement_added",
                           "placement.replica_readmitted",
                           "placement.replica_rebalanced",
                           "placement.slow_shard_suspended",
                           "storage.caught_up_from_all_replicas",
                           "storage.chunk_repaired",
                           "storage.damaged_table",
                           "storage.device_failed",
                           "storage.group_released",
                           "storage.late_block_ignored",
                           "storage.outdated_write_refused",
                           "storage.read_raced_with_write",
                           "storage.rollback_detected",
                           "storage.zeroes_compacted",
                           "storage.zeroes_compacted_in_background",
                           "storage.zero_range_merged",
                           "storage.zero_range_applied_to_chunk",
                           "storage.chunk_created_in_zero_range",
                           "storage.write_below_zero_range",
                           "storage.zero_blocks_promoted"}) {
    EXPECT_GT(get_probe_counter(name), 0U) << name;
  }
}

TEST(BackendCoverageTest, ExchangedDevicesReachEveryRecoveryBranch) {
  std::vector<std::string> missing_probes{
      "fault.old_storage_image", "placement.absent_device_returned",
      "placement.absent_device_superseded", "storage.group_lost",
      "storage.write_refused_by_incomplete_replica"};
  for (std::uint64_t seed = 1; seed <= kDefaultSeedCount && !missing_probes.empty(); ++seed) {
    EXPECT_TRUE(run_random_faults(seed, DeviceFaults::kAnyNodesExchangeDevices).is_ok());
    std::erase_if(missing_probes, [](const auto& name) { return get_probe_counter(name) > 0; });
  }
  EXPECT_THAT(missing_probes, ::testing::IsEmpty());
}

TEST(RandomFaultsTest, SeedsThatFoundBugsPass) {
  for (const std::uint64_t seed : {75U, 292U, 649U, 11067U}) {
    EXPECT_EQ(run_random_faults(seed).get_status().get_message(), "ok") << "seed=" << seed;
  }
}

TEST(RandomFaultsTest, SeedReproducesRun) {
  EXPECT_EQ(*run_random_faults(7), *run_random_faults(7));
}

}  // namespace
}  // namespace twinblk::testing
