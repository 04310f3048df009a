// Counts what snapshots cost on the fake store. journal/decisions/snapshot-map.md has the results.

#include <absl/container/btree_set.h>

#include <ctime>

#include "backend/volume/format/map_format.h"
#include "backend/volume/tests/snapshot_fixture.h"
#include "support/checkers/targets/target_check.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint64_t kSnapshotCount = 1000;

// For each block that was read or written.
struct Costs {
  double operation_count = 0;
  double device_bytes = 0;
  double cpu_ns = 0;
};

class CostRun : public SnapshotFixture {
 public:
  explicit CostRun(std::uint64_t block_count) : block_count_(block_count) {
    options.stripe_data_page_count = kMaxDataPageCount;
    storage.policy.min_coded_page_count = 32;
    storage.shares_equal_pages = true;
    open_volume();
    for (std::uint64_t first = 0; first < block_count; first += kMaxDataPageCount) {
      stage_range({first, kMaxDataPageCount});
    }
    commit_extents();
  }

  void stage_range(BlockRange range) {
    std::vector<Extent> extents;
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      extents.push_back({{block, 1}, block_});
    }
    stage_extents(std::move(extents));
  }

  void stage_random_blocks(std::uint64_t count) {
    absl::btree_set<std::uint64_t> blocks;
    while (blocks.size() < count) {
      blocks.insert(choose_block());
    }
    for (const std::uint64_t block : blocks) {
      stage_range({block, 1});
    }
  }

  // Each commit changes a thousandth of the volume.
  Costs write_history(bool has_snapshots) {
    return measure_costs(block_count_, [&] {
      for (std::uint64_t id = 1; id <= kSnapshotCount; ++id) {
        stage_random_blocks(block_count_ / kSnapshotCount);
        commit_with_changes(has_snapshots ? make_snapshot_change(id) : proto::RootChanges());
        simulator.run_for(std::chrono::seconds(1));
      }
    });
  }

  Costs overwrite_volume() {
    return measure_costs(block_count_, [this] {
      for (int commit = 0; commit < 128; ++commit) {
        stage_random_blocks(block_count_ / 128);
        commit_extents();
        simulator.run_for(std::chrono::seconds(1));
      }
    });
  }

  Costs read_random_blocks(std::uint64_t read_count = 50'000) {
    return measure_costs(read_count, [&] {
      for (std::uint64_t index = 0; index < read_count; ++index) {
        CHECK(run_operation(get_volume().read({choose_block(), 1})).is_ok());
      }
    });
  }

  // The workload of `bench/snapshots.py depth`: each commit changes eight blocks, and then a new
  // lease holder reads 2,000.
  Costs read_on_new_holder(bool has_snapshots) {
    for (std::uint64_t id = 1; id <= kSnapshotCount; ++id) {
      stage_random_blocks(8);
      commit_with_changes(has_snapshots ? make_snapshot_change(id) : proto::RootChanges());
    }
    release_volume();
    holder.reset();
    options.memory = create_map_memory(kGiB);
    open_volume();
    return read_random_blocks(2000);
  }

  // Returns the device bytes of a new reader's diff, without those of its opening.
  double measure_diff(std::uint64_t first_id, std::uint64_t second_id, std::size_t range_count) {
    const auto reader = *open_reader(first_id);
    const auto run_diff = [&] {
      EXPECT_EQ(run_operation(reader->find_changed_ranges(second_id, kAllBlocks))->size(),
                range_count);
    };
    return measure_costs(1, run_diff).device_bytes;
  }

 private:
  // Nine accesses in ten go to a tenth of the blocks.
  std::uint64_t choose_block() {
    RandomSource& random = simulator.get_random();
    return random.generate_bool(0.9) ? random.generate_below(block_count_ / 10) * 10
                                     : random.generate_below(block_count_);
  }

  Costs measure_costs(std::uint64_t block_count, const std::function<void()>& run_workload) {
    storage.counters = {};
    const std::clock_t start = std::clock();
    run_workload();
    const FakeCounters& counters = storage.counters;
    const auto count = static_cast<double>(block_count);
    return {static_cast<double>(counters.device_read_count + counters.device_write_count) / count,
            static_cast<double>(counters.device_read_bytes + counters.device_write_bytes) / count,
            static_cast<double>(std::clock() - start) * 1e9 / CLOCKS_PER_SEC / count};
  }

  const BlockData block_ = create_extent({0, 1}, 10).data;
  const std::uint64_t block_count_;
};

TEST(SnapshotCostTest, ThousandSnapshotsAddAtMostATenthToDeviceCosts) {
  const std::uint64_t block_count = read_environment_integer("TWINBLK_BLOCK_COUNT", 1 << 16);
  std::array<std::map<std::string, Costs>, 2> results;
  for (const bool has_snapshots : {false, true}) {
    std::map<std::string, Costs>& costs = results[has_snapshots ? 1 : 0];
    CostRun run(block_count);
    costs["history"] = run.write_history(has_snapshots);
    run.release_volume();
    EXPECT_EQ(
        run.verify_volume({.reads_data = false}).usage.live_bytes / kBlockSize,
        block_count + (has_snapshots ? block_count / kSnapshotCount * (kSnapshotCount - 1) : 0));
    for (auto count = read_environment_integer("TWINBLK_WARMUP_COUNT", 2); count > 0; --count) {
      run.overwrite_volume();
    }
    costs["write"] = run.overwrite_volume();
    costs["read"] = run.read_random_blocks();
  }
  for (const auto& [workload, costs] : results[1]) {
    const Costs& baseline = results[0][workload];
    fmt::print("{}: operations={:.3f}/{:.3f} bytes={:.0f}/{:.0f} cpu_ns={:.0f}/{:.0f}\n", workload,
               costs.operation_count, baseline.operation_count, costs.device_bytes,
               baseline.device_bytes, costs.cpu_ns, baseline.cpu_ns);
    EXPECT_LE(costs.operation_count, 1.1 * baseline.operation_count) << workload;
    EXPECT_LE(costs.device_bytes, 1.1 * baseline.device_bytes) << workload;
  }
}

// The leaves also have the snapshots' entries, which a read of the volume loads and decodes.
TEST(SnapshotCostTest, ThousandSnapshotsAddAtMostATenthToTheMapReadsOfANewHolder) {
  constexpr std::uint64_t kBlockCount = 8192;
  const Costs baseline = CostRun(kBlockCount).read_on_new_holder(/*has_snapshots=*/false);
  const Costs costs = CostRun(kBlockCount).read_on_new_holder(/*has_snapshots=*/true);
  EXPECT_LE(costs.operation_count, 1.1 * baseline.operation_count);
  // One operation of each read is for its data.
  expect_at_most("map_read_ratio", (costs.operation_count - 1) / (baseline.operation_count - 1),
                 1.1, ExpectedFailure{.regression_limit = 2.4});
}

TEST(SnapshotCostTest, DiffRevertAndDeletionReadOnlyTheChangedLeaves) {
  for (const std::uint64_t block_count : {1U << 14, 1U << 18}) {
    SCOPED_TRACE(block_count);
    CostRun run(block_count);
    run.take_snapshot(1);
    run.stage_range({100, 8});
    run.take_snapshot(2);
    run.release_volume();
    run.storage.counters = {};
    run.revert_volume(1);
    run.stage_range({9000, 8});
    run.take_snapshot(3);
    run.stage_range({5000, 8});
    run.take_snapshot(4);
    run.release_volume();
    run.commit_changes(make_deletion(4));
    run.release_volume();
    EXPECT_LE(run.storage.counters.device_read_bytes, 32 * kBlockSize);
    // These later writes are in every leaf.
    run.stage_random_blocks(block_count / 20);
    run.release_volume();
    EXPECT_LE(run.measure_diff(1, 2, 1), 2 * kBlockSize);
    EXPECT_LE(run.measure_diff(3, 2, 2), 4 * kBlockSize);
  }
}

}  // namespace
}  // namespace twinblk::stripe
