// Counts what the fake store's devices do. journal/decisions/stripe-collection.md has the results.

#include <absl/container/btree_set.h>

#include <ctime>

#include "backend/volume/format/map_format.h"
#include "backend/volume/map_loader.h"
#include "backend/volume/tests/volume_fixture.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe {
namespace {

class StripeCostTest : public VolumeTest {
 protected:
  struct Costs {
    double operation_count = 0;  // For each guest write.
    double device_bytes = 0;
    double mean_raw_ratio = 0;
    double max_raw_ratio = 0;
  };

  StripeCostTest() {
    options.stripe_data_page_count = kMaxDataPageCount;
    storage.policy.min_coded_page_count = 32;
    storage.shares_equal_pages = true;
    if (read_environment_integer("TWINBLK_USES_RUNS", 1) == 0) {
      loop.get_cluster_version().set_release(Release::kVersion1);
    }
    open_volume();
  }

  // Stages single blocks with equal contents. Their indexes are `stride_` apart.
  void stage_indexes(const absl::btree_set<std::uint64_t>& indexes) {
    std::vector<Extent> extents;
    for (const std::uint64_t index : indexes) {
      extents.push_back({{index * stride_, 1}, block_});
    }
    stage_extents(std::move(extents));
  }

  void fill_volume() {
    for (std::uint64_t first = 0; first < block_count_; first += kMaxDataPageCount) {
      absl::btree_set<std::uint64_t> indexes;
      for (std::uint64_t index = 0; index < kMaxDataPageCount; ++index) {
        indexes.insert(first + index);
      }
      stage_indexes(indexes);
      commit_extents();
    }
  }

  double get_raw_ratio() const {
    return static_cast<double>(storage.raw_bytes) / static_cast<double>(block_count_ * kBlockSize);
  }

  // A commit has the share of the volume that a million writes have of 500 GB. With `is_skewed`,
  // nine writes in ten go to a tenth of the blocks.
  Costs overwrite_volume(bool is_skewed) {
    RandomSource& random = simulator.get_random();
    storage.counters = {};
    Costs costs;
    constexpr int kCommitCount = 128;
    for (int commit = 0; commit < kCommitCount; ++commit) {
      absl::btree_set<std::uint64_t> indexes;
      while (indexes.size() < block_count_ / kCommitCount) {
        const bool is_hot = is_skewed && random.generate_bool(0.9);
        indexes.insert(is_hot ? random.generate_below(block_count_ / 10) * 10
                              : random.generate_below(block_count_));
      }
      stage_indexes(indexes);
      commit_extents();
      simulator.run_for(std::chrono::seconds(1));
      costs.mean_raw_ratio += get_raw_ratio() / kCommitCount;
      costs.max_raw_ratio = std::max(costs.max_raw_ratio, get_raw_ratio());
    }
    const FakeCounters& counters = storage.counters;
    const auto count = static_cast<double>(block_count_);
    costs.operation_count =
        static_cast<double>(counters.device_read_count + counters.device_write_count) / count;
    costs.device_bytes =
        static_cast<double>(counters.device_read_bytes + counters.device_write_bytes) / count;
    return costs;
  }

  // No read fills the map cache, so every checkpoint reads all the leaves that it changes.
  void expect_targets(bool is_skewed) {
    fill_volume();
    for (auto count = read_environment_integer("TWINBLK_WARMUP_COUNT", 1); count > 0; --count) {
      overwrite_volume(is_skewed);
    }
    const Costs costs = overwrite_volume(is_skewed);
    simulator.run_for(4 * options.idle_interval);
    fmt::print("operations={:.3f} bytes={:.0f} busy_mean={:.3f} busy_max={:.3f} idle={:.3f}\n",
               costs.operation_count, costs.device_bytes, costs.mean_raw_ratio, costs.max_raw_ratio,
               get_raw_ratio());
    EXPECT_LE(costs.operation_count, 0.5);
    EXPECT_LE(costs.device_bytes, 18000);
    EXPECT_LE(costs.max_raw_ratio, 2.1);
    EXPECT_LE(get_raw_ratio(), 1.55);
    EXPECT_EQ(verify_volume({.reads_data = false}).usage.live_bytes, block_count_ * kBlockSize);
  }

  const BlockData block_ = create_extent({0, 1}, 10).data;
  const std::uint64_t block_count_ = read_environment_integer("TWINBLK_BLOCK_COUNT", 1 << 18);
  std::uint64_t stride_ = 1;
};

TEST_F(StripeCostTest, UniformWritesMeetTheTargets) { expect_targets(/*is_skewed=*/false); }

TEST_F(StripeCostTest, SkewedWritesToScatteredBlocksMeetTheTargets) {
  stride_ = kAllBlocks.count / block_count_;
  expect_targets(/*is_skewed=*/true);
}

TEST_F(StripeCostTest, BusiestVolumeTradesSpaceForFewerCopies) {
  storage.policy.garbage_allowance = 1;
  fill_volume();
  for (auto count = read_environment_integer("TWINBLK_WARMUP_COUNT", 1); count > 0; --count) {
    overwrite_volume(/*is_skewed=*/false);
  }
  const Costs costs = overwrite_volume(/*is_skewed=*/false);
  fmt::print("operations={:.3f} bytes={:.0f} busy_mean={:.3f} busy_max={:.3f}\n",
             costs.operation_count, costs.device_bytes, costs.mean_raw_ratio, costs.max_raw_ratio);
  EXPECT_LE(costs.device_bytes, 10500);
  EXPECT_LE(costs.max_raw_ratio, 2.8);
}

// Replays about the most entries that a volume leaves. journal/decisions/stripe-map.md has the
// result.
TEST_F(StripeCostTest, DISABLED_MeasureReplay) {
  finish_background_work();
  storage.is_write_blocked = [](const StripeWriteOptions& write) {
    return write.traffic == Traffic::kBackground;
  };
  for (int batch = 0; batch < 15; ++batch) {
    absl::btree_set<std::uint64_t> indexes;
    while (indexes.size() < 200'000) {
      indexes.insert(simulator.get_random().generate_below(122'000'000));
    }
    stage_indexes(indexes);
  }
  commit_extents();
  holder.reset();
  storage.counters = {};
  const std::clock_t start = std::clock();
  open_volume();
  ASSERT_TRUE(run_operation(get_volume().read({0, 1})).is_ok());
  fmt::print("cpu_ms={} device_reads={}\n", (std::clock() - start) * 1000 / CLOCKS_PER_SEC,
             storage.counters.device_read_count);
}

// Measures the checkpoints of a sequentially filled volume with TWINBLK_WRITE_COUNT uniform writes
// before each, through the first merge of its leaves, and the load of the map before that merge.
// journal/decisions/map-runs.md has the results.
TEST_F(StripeCostTest, DISABLED_MeasureLargeMap) {
  const std::uint64_t write_count = read_environment_integer("TWINBLK_WRITE_COUNT", 30'000);
  const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(4 * kMiB));
  for (std::uint64_t first = 0; first < block_count_; first += kMaxDataPageCount) {
    stage_extents({{{first, kMaxDataPageCount}, data}});
    if ((first + kMaxDataPageCount) % (1 << 20) == 0) {
      commit_extents();
    }
  }
  commit_extents();
  simulator.run_for(2 * options.idle_interval);
  std::uint64_t total_count = 0;
  std::uint64_t size_bytes = 0;
  std::clock_t checkpoint_time = 0;
  std::clock_t max_load_time = 0;
  for (bool has_runs = true; has_runs; total_count += write_count) {
    absl::btree_set<std::uint64_t> indexes;
    while (indexes.size() < write_count) {
      indexes.insert(simulator.get_random().generate_below(block_count_));
    }
    stage_indexes(indexes);
    simulator.run_for(std::chrono::seconds(1));
    const std::uint64_t run_count = get_probe_count("checkpoint_with_runs");
    const std::uint64_t checkpoint_count = get_probe_count("checkpoint");
    storage.counters = {};
    std::clock_t start = std::clock();
    commit_extents();
    simulator.run_until([&] { return get_probe_count("checkpoint") > checkpoint_count; },
                        2 * options.idle_interval);
    checkpoint_time += std::clock() - start;
    // The last data stripe is written with the commit.
    size_bytes += storage.counters.device_read_bytes + storage.counters.device_write_bytes -
                  ErasureCode{8, 3}.get_raw_bytes(write_count % kMaxDataPageCount);
    has_runs = get_probe_count("checkpoint_with_runs") > run_count;
    if (total_count / write_count % 16 == 6) {
      start = std::clock();
      EXPECT_FALSE(*run_operation(
          check_map_is_lost(loop, observer.store, observer.root, options, *storage.root)));
      max_load_time = std::max(max_load_time, std::clock() - start);
    }
  }
  fmt::print("writes={} bytes_per_write={} us_per_write={:.2f} max_load_ms={}\n", total_count,
             size_bytes / total_count,
             1e6 * static_cast<double>(checkpoint_time) / CLOCKS_PER_SEC /
                 static_cast<double>(total_count),
             max_load_time * 1000 / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace twinblk::stripe
