#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/types.h"
#include "qos/rate_meter.h"

namespace twinblk {

// A volume's untrimmed and uncommitted records against its limits.
struct DirtyUsage {
  std::uint64_t budget_bytes = 0;
  std::uint64_t cost_bytes = 0;
  std::uint64_t record_count = 0;
  bool is_backend_full = false;
  std::uint64_t record_allowance = 0;  // See RecordAllowance.
  bool is_backend_saturated = false;
  bool admits_only_discards = false;  // The backend has no space for further dirty data (B8).
  std::uint64_t credited_bytes = 0;   // Still in the log, but left out of cost_bytes.
  bool is_space_exhausted = false;    // Even the partial blocks of a discard must wait (B8).
  // A link or a CPU limits destage, so collection can stall it for longer than the drives do.
  bool has_transit_queue = false;

  std::uint64_t get_record_limit(std::uint64_t paid_iops) const;
  // Of the budget or of the record limit, whichever is fuller.
  double get_fill_fraction(std::uint64_t paid_iops) const;
  // The part of the budget that writes above the paid rate may use. On a saturated backend, the
  // rest lets the paid rate continue while destage stalls.
  double get_burst_fraction(std::uint64_t paid_iops) const;
};

// The number of records that fills a volume's budget, however small they are. It bounds the memory
// of the indexes on both copies.
std::uint64_t compute_record_limit(std::uint64_t budget_bytes, std::uint64_t paid_iops);

// Lets the record limit of one lease fall only as trimming frees records, as BudgetAllocator does
// for bytes. A smaller budget or paid rate, or a move, would otherwise stop all writes.
class RecordAllowance {
 public:
  // Returns the value for `usage.record_allowance`.
  std::uint64_t update_allowance(const DirtyUsage& usage, std::uint64_t paid_iops);

 private:
  std::uint64_t record_limit_ = UINT64_MAX;
};

// Slows a volume's writes as its dirty budget fills. They are not delayed below half of it. From
// there the rate falls steadily from the writer's own to the destage rate, and reaches zero when
// the budget is full. It stays at the paid rate or above up to 90% of the budget, and beyond that
// while destage delivers it. It performs no I/O.
class WritePacer {
 public:
  struct Write {
    double paid_io_count = 0;
    std::uint64_t cost_bytes = 0;
  };

  // The time at which the write may start, or nothing until usage falls.
  std::optional<TimePoint> get_admission_time(const DirtyUsage& usage, std::uint64_t paid_iops,
                                              Write write, TimePoint now);
  void record_admission(Write write, TimePoint admission_time, TimePoint now);
  void record_read(std::uint64_t paid_io_count, TimePoint now) {
    read_meter_.record_amount(static_cast<double>(paid_io_count), now);
  }

 private:
  static constexpr Duration kTimeConstant = std::chrono::milliseconds(400);

  TimePoint clock_;
  qos::RateMeter read_meter_{kTimeConstant};  // In paid I/Os.
  // These count the cost bytes of records.
  qos::RateMeter admission_meter_{kTimeConstant};
  qos::RateMeter destage_meter_{kTimeConstant};
  std::uint64_t expected_cost_bytes_ = 0;  // The usage if nothing was freed since the last call.
  std::optional<double> entry_rate_;       // The admission rate when pacing began.
};

// Enforces a volume's limit_iops over reads and writes together. Each request takes a position in
// the sequence of the volume's paid I/Os, so a new limit also applies to those that wait.
class RateLimiter {
 public:
  // Zero is unlimited. The positions within each `batch_interval` start together, at its beginning.
  void set_limit(std::uint64_t limit_iops, TimePoint now, Duration batch_interval = Duration(1));
  std::uint64_t get_limit() const { return limit_iops_; }

  std::uint64_t reserve_position(std::uint64_t paid_io_count, TimePoint now);
  // For a dropped request. Its position is reused once no later one is reserved.
  void release_position(std::uint64_t position, std::uint64_t paid_io_count, TimePoint now);
  TimePoint get_start_time(std::uint64_t position) const;

 private:
  TimePoint compute_paced_time(std::uint64_t position) const;

  std::uint64_t limit_iops_ = 0;
  Duration batch_interval_{1};
  std::uint64_t next_position_ = 0;
  // A position and its start time. Earlier positions are due.
  std::uint64_t base_position_ = 0;
  TimePoint base_time_;
  std::map<std::uint64_t, std::uint64_t> released_positions_;  // By the position after the request.
};

}  // namespace twinblk
