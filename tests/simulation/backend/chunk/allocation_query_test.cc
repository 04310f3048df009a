// Allocation queries of a volume whose block tables exceed the storage nodes' caches.

#include <gtest/gtest.h>

#include "backend/api/extents.h"
#include "backend/api/read_only_volume.h"
#include "backend/layers/clone_volume.h"
#include "qos/signals.h"
#include "support/checkers/targets/target_check.h"
#include "support/stamped_blocks.h"
#include "tenant_load.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kChunkBlockCount = 1024;
constexpr std::uint64_t kChunkCount = 4096;
constexpr BlockRange kVolumeRange{0, kChunkCount* kChunkBlockCount};
constexpr VolumeRate kRate{.paid_iops = 500, .weight = 500};

// Charges each read to the volume with id 1, as a miss of the host's image cache does.
class UncachedImage final : public ReadOnlyVolume {
 public:
  explicit UncachedImage(std::unique_ptr<BackendVolume> object) : object_(std::move(object)) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return object_->read_for_payer(range, {VolumeId{1}});
  }
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    return object_->find_allocated_ranges(range);
  }
  void set_rate(const VolumeRate& /*rate*/) override {}

 private:
  std::unique_ptr<BackendVolume> object_;
};

class AllocationQueryTest : public ::testing::Test {
 protected:
  // Writes the first block of each chunk, and sells 3,500 of 6,000 IOPS.
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    volume_ = simulator_.run_until_ready(host_->backend->open_volume(VolumeId{1}, Epoch{1}));
    const BlockData data = make_extent({0, 1}, 1).data;
    std::vector<Extent> extents(kChunkCount);
    for (std::uint64_t index = 0; index < kChunkCount; ++index) {
      extents[index] = {{index * kChunkBlockCount, 1}, data};
    }
    ASSERT_TRUE(simulator_.run_until_ready(volume_->write(extents)).is_ok());
    simulator_.run_until_ready(neighbour_.prepare_volume());
    volume_->set_rate(kRate);
    simulator_.run_for(1s);
    for (TestStorageNode& node : cluster_.get_nodes()) {
      node.devices[0]->get_options().service_time = 500us;
    }
    neighbour_.start_load();
    simulator_.run_for(1s);
    start_time_ = simulator_.get_elapsed_time();
  }

  std::unique_ptr<BackendVolume> open_volume(std::uint64_t id, Epoch epoch) {
    return simulator_.run_until_ready(host_->backend->open_volume(VolumeId{id}, epoch));
  }

  void remove_spare_capacity(std::uint64_t neighbour_iops = 3000) {
    neighbour_.set_rate(neighbour_iops, /*weight=*/1'000'000);
    for (int count = 0; count < 4; ++count) {
      neighbour_.start_load();
    }
    simulator_.run_for(500ms);
    start_time_ = simulator_.get_elapsed_time();
  }

  void verify_neighbour_rate() {
    simulator_.run_for(3s);
    expect_at_least("worst_window", neighbour_.get_worst_window(start_time_, start_time_ + 3s),
                    0.9);
  }

  // In requests of the size that nbdinfo uses.
  Future<std::uint64_t> count_allocated_blocks() {
    constexpr std::uint64_t kQueryBlockCount = 2 * kGiB / kBlockSize;
    std::uint64_t block_count = 0;
    for (std::uint64_t first = 0; first < kVolumeRange.count; first += kQueryBlockCount) {
      const auto ranges = co_await volume_->find_allocated_ranges({first, kQueryBlockCount});
      for (const BlockRange& range : *ranges) {
        block_count += range.count;
      }
    }
    co_return block_count;
  }

  // Each chunk's first block has data, and its second is inherited from an empty image.
  Future<> read_continuously(BackendVolume& clone) {
    for (;; ++read_count_) {
      RandomSource& random = simulator_.get_random();
      const std::uint64_t block =
          random.generate_below(kChunkCount) * kChunkBlockCount + random.generate_below(2);
      const auto extents = co_await clone.read({block, 1});
      EXPECT_EQ(extents->front().is_zero(), block % 2 == 1);
    }
  }

  double measure_cold_clone_share() {
    volume_->set_image_size(kVolumeRange.count);
    CloneVolume clone(std::move(volume_),
                      std::make_unique<UncachedImage>(open_volume(3, kImmutableEpoch)),
                      kVolumeRange.get_size_bytes());
    TaskSet readers;
    for (int index = 0; index < 32; ++index) {
      readers.add_task(read_continuously(clone));
    }
    simulator_.run_for(3s);
    return static_cast<double>(read_count_) / (3 * kRate.paid_iops);
  }

  BackendCluster cluster_{
      {.seed = 1 + static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)),
       .node_count = 3,
       .device_size_bytes = 32 * kGiB,
       .placement = {.chunk_size_bytes = kChunkBlockCount * kBlockSize, .group_count = 8},
       .storage = {.table_cache_bytes = 8 * kMiB}}};
  Simulator& simulator_ = cluster_.get_simulator();
  std::unique_ptr<TestHost> host_ = cluster_.create_host("host0");
  std::unique_ptr<TestHost> neighbour_host_ = cluster_.create_host("host1");
  Tenant neighbour_{*neighbour_host_, VolumeId{2}, {.paid_iops = 3000, .read_depth = 32}};
  std::unique_ptr<BackendVolume> volume_;
  Duration start_time_{};
  std::uint64_t read_count_ = 0;
};

TEST_F(AllocationQueryTest, QueryOfAWholeVolumeIsExactAndLeavesANeighbourItsRate) {
  Future<std::uint64_t> block_count = count_allocated_blocks();
  verify_neighbour_rate();
  neighbour_.stop_load();
  EXPECT_EQ(simulator_.run_until_ready(block_count), kChunkCount);
}

TEST_F(AllocationQueryTest, ColdCloneAndItsNeighbourKeepTheirRates) {
  CloneVolume clone(
      std::move(volume_),
      simulator_.run_until_ready(host_->backend->open_volume(VolumeId{3}, kImmutableEpoch)),
      kVolumeRange.get_size_bytes());
  clone.set_rate(kRate);
  TaskSet readers;
  for (int index = 0; index < 32; ++index) {
    readers.add_task(read_continuously(clone));
  }
  verify_neighbour_rate();
  expect_at_least("clone_share", static_cast<double>(read_count_) / (3 * kRate.paid_iops), 0.9);

  // The loads of the regions that those reads have touched are still queued.
  const Duration query_time = simulator_.get_elapsed_time();
  ASSERT_TRUE(simulator_.run_until_ready(clone.find_allocated_ranges({0, 1})).is_ok());
  expect_at_most("query_latency_s", qos::to_seconds(simulator_.get_elapsed_time() - query_time), 1);
}

TEST_F(AllocationQueryTest, ColdCloneWithoutASpareSharePaysOnceForAnInheritedBlock) {
  remove_spare_capacity();
  const double share = measure_cold_clone_share();
  verify_neighbour_rate();
  expect_at_least("clone_share", share, 0.9);
  EXPECT_LE(share, 1.2);
}

TEST_F(AllocationQueryTest, ColdCloneKeepsItsRateOnANearlySoldBackend) {
  remove_spare_capacity(/*neighbour_iops=*/5000);
  expect_at_least("clone_share", measure_cold_clone_share(), 0.9,
                  ExpectedFailure{.regression_limit = 0.75});
}

TEST_F(AllocationQueryTest, ColdCloneReadsConcurrentlyFromIdleDevicesWithAHighLatency) {
  constexpr std::uint64_t kRegionBlockCount = 64 * kMiB / kBlockSize;
  neighbour_.stop_load();
  std::vector<Extent> extents(2048);
  for (std::uint64_t index = 0; index < extents.size(); ++index) {
    extents[index] = make_extent({index * kRegionBlockCount, 1}, 1);
  }
  CloneVolume clone(open_volume(4, Epoch{1}), open_volume(3, kImmutableEpoch),
                    extents.size() * kRegionBlockCount * kBlockSize);
  ASSERT_TRUE(simulator_.run_until_ready(clone.write(extents)).is_ok());
  simulator_.run_for(10s);
  for (TestStorageNode& node : cluster_.get_nodes()) {
    node.devices[0]->get_options() = {.min_latency = 8ms, .max_latency = 8ms};
  }
  clone.set_rate(kRate);
  const Duration start_time = simulator_.get_elapsed_time();
  ExtentReads reads;
  for (const Extent& extent : std::span(extents).first(64)) {
    reads.push_back(clone.read(extent.range));
  }
  ASSERT_TRUE(simulator_.run_until_ready(collect_extents(std::move(reads), {})).is_ok());
  // One table at a time would take 0.5 s.
  expect_at_most("duration_s", qos::to_seconds(simulator_.get_elapsed_time() - start_time), 0.3);
}

}  // namespace
}  // namespace twinblk::testing
