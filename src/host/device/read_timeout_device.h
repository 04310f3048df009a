#pragma once

#include <set>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// The read cache's view of the cache device. A read that takes longer than the backend would fails
// with kTimeout, which the cache treats as a miss, and so do the reads of the following second. A
// slow cache device then no longer delays guests once their log has moved to other hosts.
class ReadTimeoutDevice final : public Device {
 public:
  ReadTimeoutDevice(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override;
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override;
  Future<Status> sync() override { return device_.sync(); }

  // An error while the device has not completed a read or write that began long ago.
  Status get_hang_status() const;

 private:
  // A log write can wait behind this much, and a long wait makes its copy seem hung.
  static constexpr std::uint64_t kMaxInFlightBytes = 4 * kMiB;

  bool is_bypassed() const {
    return bypass_end_time_ != TimePoint() && loop_.get_time() < bypass_end_time_;
  }
  Future<Result<Buffer>> read_within_limit(std::uint64_t offset, std::uint64_t size_bytes);
  Future<Result<Buffer>> wait_for_read(Future<Result<Buffer>> read);
  Future<> complete_read(Future<Result<Buffer>> read, Semaphore::Permit permit,
                         Promise<Result<Buffer>> result);

  EventLoop& loop_;
  Device& device_;
  // A read counts until the device completes it, since its buffer stays allocated until then.
  Semaphore in_flight_bytes_{kMaxInFlightBytes};
  TimePoint bypass_end_time_ = TimePoint::min();
  std::multiset<TimePoint> start_times_;  // Of the reads and writes in progress.
  TaskSet reads_;
};

}  // namespace twinblk
