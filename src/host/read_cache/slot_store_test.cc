#include "host/read_cache/slot_store.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "support/simulator/simulated_device.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kSlotCount = 64;
constexpr std::uint64_t kWriterCount = 2;

class SlotStoreTest : public testing::Test {
 protected:
  // Each block is filled with its own value.
  Buffer make_blocks(std::uint64_t block_count) {
    Buffer bytes = Buffer::allocate(block_count * kBlockSize);
    for (std::uint64_t index = 0; index < block_count; ++index) {
      std::ranges::fill(bytes.get_mutable_bytes().subspan(index * kBlockSize, kBlockSize),
                        std::byte{++last_value});
    }
    return bytes;
  }

  void write_range(BlockRange range, const Buffer& source, std::uint64_t first_block = 0) {
    std::vector<std::uint64_t> slots(range.count);
    std::iota(slots.begin(), slots.end(), range.first);
    store.write_slots(slots, source, first_block);
    for (std::uint64_t index = 0; index < range.count; ++index) {
      expected_values[range.first + index] = source.get_bytes()[(first_block + index) * kBlockSize];
    }
  }

  // Later writes wait in the queue.
  void occupy_writers() {
    for (std::uint64_t index = 1; index <= kWriterCount; ++index) {
      write_range({kSlotCount - 2 * index, 1}, make_blocks(1));
    }
    ASSERT_EQ(device.get_counters().write_count, kWriterCount);
  }

  void verify_read(Future<Result<Buffer>> read, BlockRange range) {
    const Result<Buffer> bytes = simulator.run_until_ready(read);
    ASSERT_TRUE(bytes.is_ok());
    for (std::uint64_t index = 0; index < range.count; ++index) {
      ASSERT_EQ(bytes->get_bytes()[index * kBlockSize], expected_values[range.first + index])
          << "slot=" << range.first + index;
    }
  }

  void verify_device() {
    simulator.run_until_ready(store.complete_writes());
    EXPECT_EQ(store.get_pending_count(), 0);
    verify_read(device.read(0, kSlotCount * kBlockSize), {0, kSlotCount});
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device{loop, kSlotCount* kBlockSize};
  SlotStore store{loop, device};
  std::vector<std::byte> expected_values{kSlotCount};
  std::uint8_t last_value = 0;
};

TEST_F(SlotStoreTest, OverlappingWritesReachReadsAndDeviceInOrder) {
  device.get_options().max_latency = std::chrono::milliseconds(1);
  RandomSource& random = simulator.get_random();
  const auto choose_range = [&] {
    return BlockRange{random.generate_below(12), random.generate_between(1, 6)};
  };
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    for (std::uint64_t count = random.generate_between(1, 6); count > 0; --count) {
      const BlockRange range = choose_range();
      write_range(range, make_blocks(range.count));
      simulator.run_for(std::chrono::microseconds(random.generate_below(200)));
    }
    const BlockRange range = choose_range();
    verify_read(store.read_slots(range), range);
    if (round % 3 == 0) {
      verify_device();
    }
  }
}

TEST_F(SlotStoreTest, AdjacentWritesAreOneOperationAndReplacedOnesAreNone) {
  occupy_writers();
  write_range({40, 2}, make_blocks(2));
  write_range({39, 4}, make_blocks(4));
  write_range({43, 4}, make_blocks(4));
  EXPECT_EQ(device.get_counters().write_count, kWriterCount);
  EXPECT_EQ(store.get_pending_count(), kWriterCount + 8);
  verify_device();
  EXPECT_EQ(device.get_counters().write_count, kWriterCount + 1);
}

TEST_F(SlotStoreTest, InterleavedStreamsAreOneOperationEach) {
  occupy_writers();
  for (const std::uint64_t first : {0U, 32U, 4U, 36U, 8U, 40U}) {
    write_range({first, 4}, make_blocks(4));
  }
  verify_device();
  EXPECT_EQ(device.get_counters().write_count, kWriterCount + 2);
}

TEST_F(SlotStoreTest, MergedWriteDoesNotPassAnOverlappingOne) {
  occupy_writers();
  write_range({0, 2}, make_blocks(2));
  write_range({3, 2}, make_blocks(2));
  write_range({2, 2}, make_blocks(2));
  verify_device();
}

TEST_F(SlotStoreTest, ReleaseDropsOnlyTheQueuedSlotsBelowItsEnd) {
  occupy_writers();
  write_range({0, 2}, make_blocks(2));
  write_range({6, 4}, make_blocks(4));
  simulator.run_until_ready(store.release_slots(8));
  std::fill_n(expected_values.begin(), 8, std::byte{0});
  verify_read(store.read_slots({6, 4}), {6, 4});
  verify_device();
}

TEST_F(SlotStoreTest, PendingCountIsTheRetainedMemory) {
  occupy_writers();
  const Buffer source = make_blocks(32);
  write_range({0, 1}, source);
  write_range({8, 1}, source, 1);
  EXPECT_EQ(store.get_pending_count(), kWriterCount + 32);
  write_range({16, 2}, make_blocks(32).get_slice(kBlockSize, 3 * kBlockSize), 1);
  EXPECT_EQ(store.get_pending_count(), kWriterCount + 34);
  write_range({8, 1}, make_blocks(1));
  EXPECT_EQ(store.get_pending_count(), kWriterCount + 35);
  verify_device();
}

// An event loop whose iterations take `iteration_time`.
class SlowEventLoop final : public EventLoop {
 public:
  explicit SlowEventLoop(EventLoop& loop) : loop_(loop) {}

  TimePoint get_time() const override { return loop_.get_time(); }
  Future<> sleep_until(TimePoint deadline) override { return loop_.sleep_until(deadline); }
  Future<> yield() override { return sleep_for(iteration_time); }
  std::uint64_t generate_random() override { return loop_.generate_random(); }
  ClusterVersion& get_cluster_version() override { return loop_.get_cluster_version(); }

  Duration iteration_time{};

 private:
  EventLoop& loop_;
};

// Completes a write after `latency`, but not before the loop's next iteration.
class DelayingDevice final : public Device {
 public:
  explicit DelayingDevice(SlowEventLoop& loop) : loop_(loop) {}

  std::uint64_t get_size_bytes() const override { return kGiB; }
  Future<Result<Buffer>> read(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) override {
    return {};
  }
  Future<Status> write(std::uint64_t /*offset*/, BufferList /*data*/,
                       Durability /*durability*/) override {
    in_flight_counts.push_back(++in_flight_count_);
    co_await loop_.sleep_for(std::max(latency, loop_.iteration_time));
    --in_flight_count_;
    co_return Status();
  }
  Future<Status> sync() override { return {}; }

  Duration latency{};
  std::vector<std::uint64_t> in_flight_counts;  // At the start of each write.

 private:
  SlowEventLoop& loop_;
  std::uint64_t in_flight_count_ = 0;
};

TEST_F(SlotStoreTest, BacklogGetsMoreWritersOnlyWhileTheLoopIsSlowerThanTheDevice) {
  SlowEventLoop slow_loop(loop);
  DelayingDevice delaying_device(slow_loop);
  SlotStore other_store(slow_loop, delaying_device);
  // Returns the most writes in flight after the limit has adapted.
  const auto count_writers = [&](std::uint64_t size_bytes, int iteration_us, int latency_us) {
    slow_loop.iteration_time = std::chrono::microseconds(iteration_us);
    delaying_device.latency = std::chrono::microseconds(latency_us);
    delaying_device.in_flight_counts.clear();
    for (std::uint64_t slot = 0; slot < 2 * size_bytes / kBlockSize; slot += 2) {
      other_store.write_slots({&slot, 1}, make_blocks(1), 0);
    }
    simulator.run_until_ready(other_store.complete_writes());
    return std::ranges::max(std::span(delaying_device.in_flight_counts).subspan(256));
  };
  EXPECT_EQ(count_writers(12 * kMiB, 10, 15), kWriterCount);
  EXPECT_EQ(count_writers(12 * kMiB, 200, 15), 8);
  EXPECT_EQ(count_writers(12 * kMiB, 2000, 15), 32);
  EXPECT_EQ(count_writers(4 * kMiB, 2000, 15), kWriterCount);
  EXPECT_EQ(count_writers(12 * kMiB, 200, 1000), kWriterCount);
}

}  // namespace
}  // namespace twinblk
