#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/types.h"
#include "base/virtual_clock.h"
#include "proto/mirror.pb.h"

namespace twinblk {

// Keeps one volume's traffic above its paid rate from delaying other volumes on its shards. It
// classifies the traffic for the copies' WindowAllocators and applies the windows that they grant,
// but never holds a volume's reads and writes together below its paid rate. It performs no I/O.
class FairShare {
 public:
  void set_paid_iops(std::uint64_t paid_iops);
  // Zero is unlimited.
  void set_window(bool is_local_copy, std::uint64_t window_bytes);
  // A remote copy is not affected by reads.
  proto::Activity get_activity(bool is_local_copy, TimePoint now) const;
  // The window that applies now, or zero.
  std::uint64_t get_window_bytes(bool is_write, TimePoint now) const;

  // Call when a request arrives.
  void record_request(std::uint64_t size_bytes, bool is_write, TimePoint now);
  // Keeps the volume in excess, because it asks for more than its arrivals show.
  void record_backlog(TimePoint now);

  // Nothing if a request may start. Otherwise the time at which it may even if no other completes.
  std::optional<TimePoint> find_delay(std::uint64_t size_bytes, bool is_write,
                                      std::uint64_t in_flight_bytes, TimePoint now);
  void record_admission(std::uint64_t size_bytes, TimePoint now);
  // Call when a request starts on arrival, or waits for something else. Otherwise a window that
  // keeps delaying requests counts as a backlog.
  void clear_delay(bool is_write) { delay_start_times_[is_write].reset(); }

  // Of the latest delay.
  TimePoint get_delay_time() const { return delay_time_; }

 private:
  bool is_in_excess(TimePoint now) const { return now < excess_end_time_; }
  Duration compute_paid_interval(std::uint64_t size_bytes, double rate_factor) const;

  double paid_iops_ = 1;
  std::uint64_t local_window_bytes_ = 0;
  std::uint64_t remote_window_bytes_ = 0;
  VirtualClock arrival_clock_;
  VirtualClock reservation_clock_;
  std::array<std::optional<TimePoint>, 2> delay_start_times_;  // Of reads and of writes.
  TimePoint delay_time_ = TimePoint::min();
  TimePoint excess_end_time_ = TimePoint::min();
  TimePoint last_request_time_ = TimePoint::min();
  TimePoint last_write_time_ = TimePoint::min();
};

}  // namespace twinblk
