#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"

namespace twinblk {

inline constexpr std::uint64_t kPaidIoBytes = 16 * kKiB;

constexpr std::uint64_t count_paid_ios(std::uint64_t size_bytes) {
  return std::max<std::uint64_t>(1, divide_rounding_up(size_bytes, kPaidIoBytes));
}

// A volume's untrimmed and uncommitted records against its limits.
struct DirtyUsage {
  std::uint64_t budget_bytes = 0;
  std::uint64_t cost_bytes = 0;
  std::uint64_t record_count = 0;
};

// Slows a volume's writes as its dirty budget fills. They are not delayed below half of it, get the
// paid rate at three quarters, and stop when it is full. It performs no I/O.
class WritePacer {
 public:
  // The time at which a write of `paid_io_count` may start, or nothing until usage falls.
  std::optional<TimePoint> get_admission_time(const DirtyUsage& usage, std::uint64_t paid_iops,
                                              std::uint64_t paid_io_count) const;
  void record_admission(TimePoint admission_time, TimePoint now);

 private:
  TimePoint clock_;
};

// Enforces a volume's limit_iops over reads and writes together.
class RateLimiter {
 public:
  // Returns the time at which the request may start. `limit_iops` is not zero.
  TimePoint reserve_time(std::uint64_t limit_iops, std::uint64_t paid_io_count, TimePoint now);

 private:
  TimePoint clock_;
};

}  // namespace twinblk
