#pragma once

// When a span starts, how long it is and how fast it is destaged. Nothing here performs I/O.
// journal/decisions/long-spans.md has the measurements.

#include <cstdint>

#include "base/types.h"
#include "qos/admission/admission.h"

namespace twinblk {

// Destage is urgent above this part of a dirty budget or record limit, unless the writer is steady.
inline constexpr std::uint64_t kPressureDivisor = 4;
// Admission counts at most this many records of a span as freed before the commit.
inline constexpr std::uint64_t kMaxCreditedRecordCount = 1 << 17;

// An amount of consecutive records.
struct SpanSize {
  std::uint64_t cost_bytes = 0;
  std::uint64_t record_count = 0;

  // The larger of the two quotients.
  double divide_by(SpanSize limit) const;
};

struct SpanLimits {
  SpanSize start_size;  // A span starts at this backlog.
  // The span is staged before later records reach this size, so admission delays no write.
  SpanSize growth_size;
};

// These hold for any writer. Together they are re-mirrored within 120 s at 200 MB/s.
inline constexpr SpanLimits kMaxSpanLimits{{8 * kGiB, UINT32_MAX}, {6 * kGiB, UINT32_MAX}};

// A writer is steady if it stays within its paid rate, and the backend does not delay it.
// `cost_bytes_per_second` is its recent rate.
SpanLimits compute_steady_limits(const DirtyUsage& usage, std::uint64_t paid_iops,
                                 double cost_bytes_per_second);

enum class SpanKind : std::uint8_t {
  kShort,   // Admission can credit all of it, and release 0.1.0 has the same limits.
  kLong,    // Limited by the dirty budget like a short one, but not by its records.
  kSteady,  // Limited only by the time that its re-mirroring takes.
};

// A `budget_bytes` of zero is unlimited.
SpanSize compute_max_span_size(SpanKind kind, std::uint64_t budget_bytes);

// The time over which the rounds of a span are spread.
Duration compute_destage_duration(Duration write_duration, std::uint64_t round_count);

// Decides when the age of a backlog starts a span.
class SpanTimer {
 public:
  // See HostOptions.
  SpanTimer(Duration delay, Duration max_delay) : delay_(delay), max_delay_(max_delay) {}

  // No record of the next span is older than `now`.
  void restart_timer(TimePoint now);
  // Returns when to call it again, or at most `now` if the span is due. `data_bytes` is the
  // backlog's. Only with `may_extend` does a span wait for longer than the first delay.
  TimePoint update_timer(std::uint64_t data_bytes, bool may_extend, TimePoint now);
  // How long the guest took to write the backlog, as of update_timer().
  Duration get_write_duration() const { return write_time_ - start_time_; }

 private:
  Duration delay_;
  Duration max_delay_;
  TimePoint start_time_;
  TimePoint write_time_;  // When data_bytes_ was first seen.
  std::uint64_t data_bytes_ = 0;
};

}  // namespace twinblk
