// Prints the CPU time of the cache's operations on a full 12 GiB cache, and the time between two
// polls for I/O while they run. The device and the backend complete at once.

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <vector>

#include "host/read_cache/read_cache.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kDeviceSizeBytes = 16 * kGiB;
constexpr std::uint64_t kVolumeBlockCount = 500 * kGiB / kBlockSize;
constexpr std::uint64_t kMaxRequestBlockCount = 256;

class NullDevice final : public Device {
 public:
  std::uint64_t get_size_bytes() const override { return kDeviceSizeBytes; }
  Future<Result<Buffer>> read(std::uint64_t /*offset*/, std::uint64_t size_bytes) override {
    return Future<Result<Buffer>>::make_ready(bytes_.get_slice(0, size_bytes));
  }
  Future<Status> write(std::uint64_t /*offset*/, BufferList /*data*/,
                       Durability /*durability*/) override {
    return sync();
  }
  Future<Status> sync() override { return Future<Status>::make_ready(Status()); }

 private:
  Buffer bytes_ = Buffer::allocate_zeroed(kMaxRequestBlockCount * kBlockSize);
};

Extent make_extent(BlockRange range) {
  static const BlockData data =
      BlockData::from_bytes(Buffer::allocate_zeroed(kMaxRequestBlockCount * kBlockSize));
  return {range, data.get_slice(0, range.count)};
}

class NullBackend final : public BackendVolume {
 public:
  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    co_return std::vector<Extent>(1, make_extent(range));
  }
  Future<Status> write(std::vector<Extent> /*extents*/) override { co_return Status(); }
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    co_return std::vector<BlockRange>(1, range);
  }
  void set_rate(const VolumeRate& /*rate*/) override {}
  Future<BackendThrottling> wait_for_throttling() override { return {}; }
};

class CpuBenchmark {
 public:
  explicit CpuBenchmark(EventLoop& loop) : loop_(loop) {}

  Future<> run_operations() {
    co_await cache_->set_start_offset(kDeviceSizeBytes / 4);
    co_await read_ranges(generate_ranges(250'000, 16), 8);
    print_times("Filling the cache", 4'000'000);
    const std::vector<BlockRange> cached = generate_ranges(100'000, 1);
    co_await read_ranges(cached, 1);
    print_times("Miss and fill, 4 KiB", cached.size());
    co_await read_ranges(cached, 1);
    print_times("Hit, 4 KiB", cached.size());
    co_await write_ranges(cached);
    print_times("Destage of resident blocks", cached.size());
    co_await write_ranges(generate_ranges(100'000, 1));
    print_times("Destage of other blocks", 100'000);
    co_await read_ranges(generate_ranges(2000, 64), 24);
    print_times("Miss and fill, 256 KiB", 128'000);
  }

 private:
  std::vector<BlockRange> generate_ranges(std::size_t range_count, std::uint64_t block_count) {
    std::vector<BlockRange> ranges(range_count);
    for (BlockRange& range : ranges) {
      range = {random_() % (kVolumeBlockCount / block_count) * block_count, block_count};
    }
    return ranges;
  }

  Future<> time_iteration() {
    co_await loop_.yield_to_requests();
    const TimePoint time = loop_.get_time();
    iteration_times_.push_back(time - std::exchange(last_time_, time));
  }

  // `iteration_count` lets the fill of each read finish.
  Future<> read_ranges(std::vector<BlockRange> ranges, int iteration_count) {
    last_time_ = loop_.get_time();
    for (const BlockRange& range : ranges) {
      const auto read = view_->read(range);
      for (int iteration = 0; iteration < iteration_count; ++iteration) {
        co_await time_iteration();
      }
    }
  }

  // In rounds of 4 MiB.
  Future<> write_ranges(std::vector<BlockRange> ranges) {
    std::ranges::sort(ranges, {}, &BlockRange::first);
    for (std::size_t first = 0; first < ranges.size(); first += 1024) {
      std::vector<Extent> extents;
      for (std::size_t index = first; index < std::min(first + 1024, ranges.size()); ++index) {
        extents.push_back(make_extent(ranges[index]));
      }
      last_time_ = loop_.get_time();
      const Future<Status> write = view_->write(std::move(extents));
      while (!write.is_ready()) {
        co_await time_iteration();
      }
    }
  }

  void print_times(std::string_view operation, std::uint64_t block_count) {
    using Microseconds = std::chrono::duration<double, std::micro>;
    std::ranges::sort(iteration_times_);
    Microseconds total_time{0};
    for (const Duration time : iteration_times_) {
      total_time += time;
    }
    const auto get_percentile = [&](std::size_t per_mille) {
      return Microseconds(iteration_times_[iteration_times_.size() * per_mille / 1000]).count();
    };
    fmt::print("{:<28} us_per_block={:.2f} iteration_us: p50={:.1f} p99={:.1f} p99.9={:.1f}\n",
               operation, total_time.count() / static_cast<double>(block_count),
               get_percentile(500), get_percentile(990), get_percentile(999));
    iteration_times_.clear();
  }

  EventLoop& loop_;
  NullDevice device_;
  ReadStatistics statistics_;
  std::unique_ptr<ReadCache> cache_ = create_read_cache(loop_, device_, kDeviceSizeBytes / 4);
  std::unique_ptr<BackendVolume> view_ = cache_->wrap_volume(
      std::make_unique<NullBackend>(), kVolumeBlockCount* kBlockSize, statistics_);
  std::mt19937_64 random_{std::random_device()()};
  TimePoint last_time_;
  std::vector<Duration> iteration_times_;
};

}  // namespace
}  // namespace twinblk

int main() {
  const auto loop = twinblk::UringEventLoop::create();
  if (!loop.is_ok()) {
    fmt::print(stderr, "cannot create the event loop: {}\n", loop.get_status());
    return 1;
  }
  twinblk::CpuBenchmark benchmark(**loop);
  (*loop)->run_until_ready(benchmark.run_operations());
  return 0;
}
