// A request that the cache device does not complete counts against a limit until it does.

#include <gtest/gtest.h>

#include <deque>

#include "host/device/read_timeout_device.h"
#include "host/log/write_log.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Completes no read until complete_reads().
class HungReadDevice final : public Device {
 public:
  std::uint64_t get_size_bytes() const override { return kGiB; }
  Future<Result<Buffer>> read(std::uint64_t /*offset*/, std::uint64_t size_bytes) override {
    outstanding_bytes += size_bytes;
    return reads_.emplace_back().get_future();
  }
  Future<Status> write(std::uint64_t /*offset*/, BufferList /*data*/,
                       Durability /*durability*/) override {
    return sync();
  }
  Future<Status> sync() override { return Future<Status>::make_ready(); }

  void complete_reads() {
    for (Promise<Result<Buffer>>& read : std::exchange(reads_, {})) {
      read.set_value(Buffer());
    }
    outstanding_bytes = 0;
  }

  std::uint64_t outstanding_bytes = 0;

 private:
  std::deque<Promise<Result<Buffer>>> reads_;
};

class HungDeviceTest : public testing::Test {
 protected:
  Simulator simulator;
  SimulatedEventLoop loop{simulator};
};

TEST_F(HungDeviceTest, TimedOutAndCancelledReadsStayWithinTheLimit) {
  HungReadDevice hung_device;
  ReadTimeoutDevice device(loop, hung_device);
  for (int count = 0; count < 100; ++count) {
    std::ignore = device.read(0, kMiB);
    EXPECT_EQ(simulator.run_until_ready(device.read(0, kMiB)).get_status().get_code(),
              ErrorCode::kTimeout);
    simulator.run_for(2s);
  }
  EXPECT_LE(hung_device.outstanding_bytes, 4 * kMiB);
  hung_device.complete_reads();
  simulator.run_for(2s);
  const Future<Result<Buffer>> read = device.read(0, kMiB);
  EXPECT_EQ(hung_device.outstanding_bytes, kMiB);
}

TEST_F(HungDeviceTest, HungWriteOfTheReadCacheIsReportedUntilItEnds) {
  SimulatedDevice slow_device(loop, kMiB);
  slow_device.get_options() = {.min_latency = 30s, .max_latency = 30s};
  ReadTimeoutDevice device(loop, slow_device);
  const Future<Status> write =
      device.write(0, {Buffer::allocate(kBlockSize)}, Durability::kVolatile);
  simulator.run_for(15s);
  EXPECT_FALSE(device.get_hang_status().is_ok());
  simulator.run_for(20s);
  EXPECT_TRUE(write.is_ready());
  EXPECT_TRUE(device.get_hang_status().is_ok());
}

TEST_F(HungDeviceTest, CommitMarksStayWithinTheLimitAndTheLastOneBecomesDurable) {
  constexpr std::uint64_t kMarkCount = 200'000;
  SimulatedDevice device(loop, 256 * kMiB);
  const WriteLogOptions options{.initial_limit_bytes = 128 * kMiB};
  std::unique_ptr<WriteLog> log = *simulator.run_until_ready(open_write_log(loop, device, options));
  simulator.run_for(1s);
  const std::uint64_t initial_bytes = device.get_counters().written_bytes;
  device.get_options().hang_end_time = simulator.get_elapsed_time() + 10s;
  for (std::uint64_t sequence = 1; sequence <= kMarkCount; ++sequence) {
    log->raise_commit_mark({VolumeId{1}, Epoch{1}, Sequence{sequence}});
  }
  simulator.run_for(20s);
  // Each queued mark is written afterward.
  EXPECT_LT(device.get_counters().written_bytes - initial_bytes, 2 * kMiB);
  log.reset();
  device.crash(CrashMode::kDiscardUnsyncedWrites);
  log = *simulator.run_until_ready(open_write_log(loop, device, options));
  EXPECT_EQ(log->find_commit_mark(VolumeId{1})->sequence, Sequence{kMarkCount});
}

}  // namespace
}  // namespace twinblk
