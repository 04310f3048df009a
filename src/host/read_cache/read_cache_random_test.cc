#include <gtest/gtest.h>

#include <array>

#include "base/probe.h"
#include "base/task_set.h"
#include "host/read_cache/model_backend.h"
#include "host/read_cache/read_cache.h"
#include "support/simulator/simulated_device.h"

namespace twinblk {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr std::uint64_t kDeviceSizeBytes = 4 * kMiB;
constexpr std::uint64_t kMinStartOffset = kDeviceSizeBytes / 4;
constexpr std::uint64_t kVolumeBlockCount = 700;

// Fails the test if the cache writes to the space that it has released.
class BoundedDevice final : public Device {
 public:
  explicit BoundedDevice(SimulatedDevice& device) : device_(device) {}

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    return device_.read(offset, size_bytes);
  }
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override {
    Future<Status> write = device_.write(offset, std::move(data), durability);
    Status status = co_await write;
    EXPECT_GE(offset, start_offset);
    co_return status;
  }
  Future<Status> sync() override { return device_.sync(); }

  std::uint64_t start_offset = kDeviceSizeBytes;

 private:
  SimulatedDevice& device_;
};

struct TestVolume {
  struct Version {
    std::uint64_t number = 0;
    bool is_zero = false;
  };

  ModelVolume model;
  ReadStatistics statistics;
  // The versions of each block in the order of their writes, and the index of the completed one.
  std::vector<std::vector<Version>> histories{kVolumeBlockCount, {Version{}}};
  std::vector<std::size_t> completed_indexes = std::vector<std::size_t>(kVolumeBlockCount);
  std::unique_ptr<BackendVolume> view;
  TaskSet tasks;
};

class RandomScenario {
 public:
  explicit RandomScenario(std::uint64_t seed) : simulator_(seed) {
    device_.get_options().max_latency = microseconds(random_.generate_between(30, 3000));
    device_.get_options().read_error_probability = random_.generate_bool(0.3) ? 0.02 : 0;
    device_.get_options().write_error_probability = random_.generate_bool(0.2) ? 0.001 : 0;
    for (std::size_t index = 0; index < volumes_.size(); ++index) {
      volumes_[index].model.id = index;
      volumes_[index].model.max_reply_delay = microseconds(random_.generate_between(10, 3000));
      open_view(volumes_[index]);
    }
    resizer_ = move_start_offset();
  }

  // Returns the bytes that were hits.
  std::uint64_t run() {
    for (int step = 0; step < 20; ++step) {
      simulator_.run_for(milliseconds(3));
      const std::vector<std::uint64_t> blocks = device_.get_written_blocks();
      if (!blocks.empty()) {
        device_.corrupt_bytes(random_.choose_element(blocks) * kBlockSize + 50);
      }
      if (random_.generate_bool(0.1)) {
        open_view(random_.choose_element(volumes_));
      }
    }
    EXPECT_LE(cache_->get_index_size_bytes(), kDeviceSizeBytes / 500);
    return volumes_[0].statistics.hit_bytes;
  }

 private:
  void open_view(TestVolume& volume) {
    volume.tasks.cancel_all();
    volume.view = cache_->wrap_volume(std::make_unique<ModelBackend>(loop_, volume.model),
                                      kVolumeBlockCount * kBlockSize, volume.statistics);
    volume.tasks.add_task(run_writer(volume));
    for (int index = 0; index < 4; ++index) {
      volume.tasks.add_task(run_reader(volume, index == 0));
    }
  }

  BlockRange choose_range() {
    const std::uint64_t limit = random_.generate_bool(0.6) ? 24 : kVolumeBlockCount;
    const std::uint64_t max_count = random_.generate_bool(0.02) ? 400 : 6;
    return BlockRange{random_.generate_below(limit), random_.generate_between(1, max_count)}
        .intersect({0, kVolumeBlockCount});
  }

  std::vector<Extent> start_write(TestVolume& volume) {
    const TestVolume::Version version{++last_version_, random_.generate_bool(0.1)};
    std::vector<Extent> extents;
    for (BlockRange range = choose_range(); range.get_end() <= kVolumeBlockCount;
         range.first += range.count + random_.generate_below(300)) {
      extents.push_back(version.is_zero
                            ? Extent{range}
                            : make_stamped_extent(volume.model.id, range, version.number));
      for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
        volume.histories[block].push_back(version);
      }
    }
    return extents;
  }

  Future<> run_writer(TestVolume& volume) {
    while (true) {
      const std::vector<Extent> extents = start_write(volume);
      Future<Status> write = volume.view->write(extents);
      const Status status = co_await write;
      EXPECT_TRUE(status.is_ok());
      for (const Extent& extent : extents) {
        for (std::uint64_t block = extent.range.first; block < extent.range.get_end(); ++block) {
          volume.completed_indexes[block] = volume.histories[block].size() - 1;
        }
      }
      co_await loop_.sleep_for(microseconds(random_.generate_below(300)));
    }
  }

  static void verify_read(const TestVolume& volume, BlockRange range,
                          const std::vector<std::size_t>& oldest_indexes,
                          const std::vector<Extent>& extents) {
    std::uint64_t block = range.first;
    for (const Extent& extent : extents) {
      ASSERT_EQ(extent.range.first, block);
      ASSERT_TRUE(extent.data.verify_checksums().is_ok());
      for (; block < extent.range.get_end(); ++block) {
        const auto allowed =
            std::span(volume.histories[block]).subspan(oldest_indexes[block - range.first]);
        ASSERT_TRUE(std::ranges::any_of(
            allowed,
            [&](TestVolume::Version version) {
              return version.is_zero == extent.is_zero() &&
                     (version.is_zero || get_stamp(extent, block) ==
                                             BlockStamp{volume.model.id, block, version.number});
            }))
            << "block=" << block;
      }
    }
    ASSERT_EQ(block, range.get_end());
  }

  Future<> run_reader(TestVolume& volume, bool is_sequential) {
    BlockRange range{0, 20};
    while (true) {
      range = is_sequential ? BlockRange{range.get_end() % kVolumeBlockCount, 20} : choose_range();
      const auto indexes = std::span(volume.completed_indexes).subspan(range.first, range.count);
      const std::vector<std::size_t> oldest_indexes(indexes.begin(), indexes.end());
      auto read = volume.view->read(range);
      // Some reads are abandoned.
      Future<> timer = loop_.sleep_for(microseconds(random_.generate_below(20'000)));
      co_await wait_for_any(read, timer);
      if (read.is_ready()) {
        verify_read(volume, range, oldest_indexes, *read.get_value());
      }
      co_await loop_.sleep_for(microseconds(random_.generate_below(50)));
    }
  }

  // Overwrites released space, as the log does.
  Future<> move_start_offset() {
    while (true) {
      const std::uint64_t offset = random_.generate_between(kMinStartOffset, kDeviceSizeBytes);
      bounded_device_.start_offset = std::min(bounded_device_.start_offset, offset);
      co_await cache_->set_start_offset(offset);
      bounded_device_.start_offset = offset;
      const BlockRange released{offset / kBlockSize - 64, 64};
      const BufferList data(1, make_stamped_extent(volumes_.size(), released, 0).data.bytes);
      Future<Status> write =
          device_.write(released.first * kBlockSize, data, Durability::kVolatile);
      co_await wait_for_any(write);
      co_await loop_.sleep_for(microseconds(random_.generate_below(20'000)));
    }
  }

  Simulator simulator_;
  RandomSource& random_ = simulator_.get_random();
  SimulatedEventLoop loop_{simulator_};
  SimulatedDevice device_{loop_, kDeviceSizeBytes};
  BoundedDevice bounded_device_{device_};
  std::unique_ptr<ReadCache> cache_ = create_read_cache(loop_, bounded_device_, kMinStartOffset);
  std::uint64_t last_version_ = 0;
  std::array<TestVolume, 3> volumes_;
  Future<> resizer_;
};

TEST(ReadCacheRandomTest, ReadsReflectCompletedWritesUnderFaults) {
  std::uint64_t hit_bytes = 0;
  for (std::uint64_t seed = 1; seed <= 80 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    hit_bytes += RandomScenario(seed).run();
  }
  EXPECT_GT(hit_bytes, 4 * kMiB);
  for (const char* probe :
       {"cache.raced_fill_discarded", "cache.unreadable_block_evicted",
        "cache.slot_changed_during_read", "cache.device_write_failed", "cache.blocks_gathered"}) {
    EXPECT_GT(get_probe_counter(probe), 0) << probe;
  }
}

}  // namespace
}  // namespace twinblk
