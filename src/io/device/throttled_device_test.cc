#include "io/device/throttled_device.h"

#include <gmock/gmock.h>

#include <vector>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Records each deadline. Its timers never expire.
struct RecordingLoop final : EventLoop {
  TimePoint get_time() const override { return now; }
  Future<> sleep_until(TimePoint deadline) override {
    deadlines.push_back(deadline.time_since_epoch());
    return {};
  }
  Future<> yield() override { return {}; }
  std::uint64_t generate_random() override { return 0; }
  ClusterVersion& get_cluster_version() override { return cluster_version; }

  ClusterVersion cluster_version{kCurrentRelease};
  TimePoint now;
  std::vector<Duration> deadlines;
};

struct InstantDevice final : Device {
  std::uint64_t get_size_bytes() const override { return kGiB; }
  Future<Result<Buffer>> read(std::uint64_t /*offset*/, std::uint64_t size_bytes) override {
    return Future<Result<Buffer>>::make_ready(Buffer::allocate_zeroed(size_bytes));
  }
  Future<Status> write(std::uint64_t /*offset*/, BufferList /*data*/,
                       Durability /*durability*/) override {
    return sync();
  }
  Future<Status> sync() override { return Future<Status>::make_ready(); }
};

TEST(ThrottledDeviceTest, OperationsQueueBehindTheTighterLimit) {
  RecordingLoop loop;
  ThrottledDevice device(loop, std::make_unique<InstantDevice>(),
                         {.operations_per_second = 1000, .bytes_per_second = 100 * kMiB});
  EXPECT_FALSE(device.read(0, kBlockSize).is_ready());
  EXPECT_FALSE(device.write(0, {Buffer::allocate(kMiB)}, Durability::kSynced).is_ready());
  EXPECT_FALSE(device.sync().is_ready());
  loop.now += 1s;
  EXPECT_FALSE(device.sync().is_ready());
  EXPECT_THAT(loop.deadlines, ::testing::ElementsAre(1ms, 11ms, 12ms, 1001ms));
}

TEST(ThrottledDeviceTest, ZeroLimitsAddNoDelay) {
  RecordingLoop loop;
  ThrottledDevice device(loop, std::make_unique<InstantDevice>(), {});
  EXPECT_TRUE(device.read(0, kMiB).is_ready());
  device.set_limits({.operations_per_second = 10});
  EXPECT_FALSE(device.read(0, kMiB).is_ready());
  EXPECT_THAT(loop.deadlines, ::testing::ElementsAre(100ms));
}

}  // namespace
}  // namespace twinblk
