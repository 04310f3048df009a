#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "proto/control.pb.h"
#include "qos/admission/admission.h"
#include "qos/admission/fair_share.h"
#include "qos/admission/read_window.h"
#include "qos/admission/shard_monitor.h"
#include "qos/link/link_share.h"

namespace twinblk {

// A delay of a request is reported as a reason for throttling for this long.
inline constexpr Duration kThrottlingReportPeriod = std::chrono::seconds(1);

// Decides when the guest requests of one attachment may start, and reports why they waited. Its
// mechanisms are the limit of the operator or the ShardMonitor (RateLimiter), the share of the
// copies' shards (FairShare), that of the link (LinkShare) and the dirty budget (WritePacer). A
// request that none of them delays allocates nothing.
class VolumeAdmission {
 public:
  enum class Reason : std::uint8_t { kLimit, kFairShare, kDirtyBudget };

  struct Write {
    std::uint64_t data_bytes = 0;      // Zero for zeroing.
    std::uint64_t cost_bytes = 0;      // In the log.
    std::uint64_t limit_position = 0;  // From reserve_position().
    bool has_waited = false;           // It was queued, or an earlier attempt failed.
    std::uint64_t record_count = 1;    // That share its paid I/O.
  };
  struct Delay {
    Reason reason;
    TimePoint retry_time;  // A commit, a trim or a new grant may end the delay sooner.
  };

  explicit VolumeAdmission(EventLoop& loop) : loop_(loop) {}

  // `on_limit_change` must try the waiting writes again.
  void join_shard(ShardMonitor& shard, std::function<std::size_t()> count_requests,
                  std::function<void()> on_limit_change);
  // Returns true if either changed. Waiting writes must then be tried again.
  bool set_rate(std::uint64_t paid_iops, std::uint64_t limit_iops);
  qos::LinkShare& get_link_share() { return link_share_; }
  // The exchange with a copy's WindowAllocator, in each lease renewal.
  proto::Activity get_activity(bool is_local_copy) const {
    return share_.get_activity(is_local_copy, loop_.get_time());
  }
  void set_window(bool is_local_copy, std::uint64_t window_bytes) {
    share_.set_window(is_local_copy, window_bytes);
  }

  // A read calls these in order.
  Future<> wait_for_limit(std::uint64_t size_bytes);
  // Returns zero if the read may start at once. Otherwise each slice of the returned size needs a
  // permit.
  std::uint64_t record_read_arrival(std::uint64_t size_bytes, TimePoint now);
  Future<ReadWindow::Permit> acquire_read_permit(std::uint64_t size_bytes, TimePoint now) {
    return read_window_.acquire_permit(size_bytes, now);
  }
  void record_read_completion(std::uint64_t size_bytes, TimePoint now);

  // A write calls the first once, and the others for each of its records.
  void record_write_arrival(std::uint64_t size_bytes, TimePoint now) {
    share_.record_request(size_bytes, /*is_write=*/true, now);
  }
  std::uint64_t reserve_position(std::uint64_t size_bytes);
  // For a record that is dropped before its admission.
  void release_position(std::uint64_t position, std::uint64_t size_bytes) {
    limiter_->release_position(position, count_paid_ios(size_bytes), loop_.get_time());
  }
  // Admits the write unless it returns a delay. `usage` and `in_flight_bytes` include the admitted
  // records that have not committed.
  std::optional<Delay> try_admit_write(const Write& write, const DirtyUsage& usage,
                                       std::uint64_t in_flight_bytes, TimePoint now);

  // For backend I/Os that a request needs beyond its paid I/Os, because it has partial blocks.
  void record_overhead(std::uint64_t io_count);
  // The value for VolumeRate::overhead_ratio.
  double get_overhead_ratio() const;

  void fill_report(proto::VolumeReport& report) const;

 private:
  static constexpr Duration kOverheadTimeConstant = std::chrono::milliseconds(100);

  void update_limit();
  // Returns the reason to report.
  Reason record_limit_delay(TimePoint end_time);
  void record_delivery(double io_count, TimePoint now);
  Future<> wait_for_position(std::uint64_t size_bytes);

  EventLoop& loop_;
  std::uint64_t paid_iops_ = 0;
  std::uint64_t limit_iops_ = 0;  // The operator's.
  ShardMonitor* shard_ = nullptr;
  ShardMonitor::Member member_;
  // A waiting read may be destroyed after this object.
  std::shared_ptr<RateLimiter> limiter_ = std::make_shared<RateLimiter>();
  FairShare share_;
  ReadWindow read_window_{loop_, share_};
  qos::LinkShare link_share_;
  WritePacer pacer_;
  qos::RateMeter delivery_meter_{std::chrono::seconds(1)};
  qos::RateMeter recent_delivery_meter_{kOverheadTimeConstant};
  qos::RateMeter overhead_meter_{kOverheadTimeConstant};
  // The end of the latest delay for each reason.
  TimePoint limit_delay_time_ = TimePoint::min();
  TimePoint budget_delay_time_ = TimePoint::min();
  Condition limit_changed_;
};

}  // namespace twinblk
