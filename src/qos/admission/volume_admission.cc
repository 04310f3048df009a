#include "qos/admission/volume_admission.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "qos/tuning.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kReadSliceBytes = 64 * kKiB;
// Zeroing for one paid I/O may need two reads and two more writes for its edges.
constexpr double kMaxOverheadRatio = 4;

}  // namespace

void VolumeAdmission::join_shard(ShardMonitor& shard, std::function<std::size_t()> count_requests,
                                 std::function<void()> on_limit_change) {
  shard_ = &shard;
  member_.count_requests = std::move(count_requests);
  member_.on_limit_change = [this, retry_writes = std::move(on_limit_change)] {
    update_limit();
    retry_writes();
  };
  shard.add_member(member_);
}

void VolumeAdmission::update_limit() {
  if (member_.limit_iops != 0 && (limit_iops_ == 0 || member_.limit_iops < limit_iops_)) {
    // Evenly spaced requests would form smaller batches, and so cost more CPU time.
    limiter_->set_limit(member_.limit_iops, loop_.get_time(), qos::get_tuning().shard.interval);
  } else {
    limiter_->set_limit(limit_iops_, loop_.get_time());
  }
  limit_changed_.notify_all();
}

VolumeAdmission::Reason VolumeAdmission::record_limit_delay(TimePoint end_time) {
  if (limiter_->get_limit() != limit_iops_) {
    return Reason::kFairShare;
  }
  limit_delay_time_ = end_time;
  return Reason::kLimit;
}

bool VolumeAdmission::set_rate(std::uint64_t paid_iops, std::uint64_t limit_iops) {
  share_.set_paid_iops(paid_iops);
  member_.reserved_iops =
      static_cast<double>(limit_iops == 0 ? paid_iops : std::min(paid_iops, limit_iops));
  const bool has_new_limit = std::exchange(limit_iops_, limit_iops) != limit_iops;
  if (has_new_limit) {
    limit_delay_time_ = TimePoint::min();
    update_limit();
  }
  return std::exchange(paid_iops_, paid_iops) != paid_iops || has_new_limit;
}

std::uint64_t VolumeAdmission::reserve_position(std::uint64_t size_bytes) {
  return limiter_->get_limit() == 0
             ? 0
             : limiter_->reserve_position(count_paid_ios(size_bytes), loop_.get_time());
}

Future<> VolumeAdmission::wait_for_limit(std::uint64_t size_bytes) {
  return limiter_->get_limit() == 0 ? Future<>::make_ready() : wait_for_position(size_bytes);
}

Future<> VolumeAdmission::wait_for_position(std::uint64_t size_bytes) {
  const std::uint64_t position = reserve_position(size_bytes);
  absl::Cleanup release_if_cancelled = [=, limiter = limiter_, arrival_time = loop_.get_time()] {
    limiter->release_position(position, count_paid_ios(size_bytes), arrival_time);
  };
  while (limiter_->get_start_time(position) > loop_.get_time()) {
    const TimePoint start_time = limiter_->get_start_time(position);
    record_limit_delay(start_time);
    co_await wait_at_most(loop_, start_time - loop_.get_time(), limit_changed_.wait());
  }
  std::move(release_if_cancelled).Cancel();
}

std::uint64_t VolumeAdmission::record_read_arrival(std::uint64_t size_bytes, TimePoint now) {
  share_.record_request(size_bytes, /*is_write=*/false, now);
  const std::uint64_t window_bytes = share_.get_window_bytes(/*is_write=*/false, now);
  return window_bytes == 0
             ? 0
             : std::max<std::uint64_t>(window_bytes / kReadSliceBytes, 1) * kReadSliceBytes;
}

void VolumeAdmission::record_read_completion(std::uint64_t size_bytes, TimePoint now) {
  record_delivery(static_cast<double>(count_paid_ios(size_bytes)), now);
  pacer_.record_read(count_paid_ios(size_bytes), now);
  link_share_.record_read(static_cast<double>(count_paid_ios(size_bytes)), now);
}

std::optional<VolumeAdmission::Delay> VolumeAdmission::try_admit_write(
    const Write& write, const DirtyUsage& usage, std::uint64_t in_flight_bytes, TimePoint now) {
  if (const auto retry_time =
          share_.find_delay(write.data_bytes, /*is_write=*/true, in_flight_bytes, now)) {
    COUNT_PROBE("host.write_window_full");
    return Delay{Reason::kFairShare, *retry_time};
  }
  if (const TimePoint start_time = limiter_->get_start_time(write.limit_position);
      start_time > now) {
    return Delay{record_limit_delay(start_time), start_time};
  }
  if (const TimePoint start_time = link_share_.find_write_time(now); start_time > now) {
    share_.clear_delay(/*is_write=*/true);
    return Delay{Reason::kFairShare, start_time};
  }
  const auto io_count = static_cast<double>(count_paid_ios(write.data_bytes));
  const WritePacer::Write paced_write{io_count / static_cast<double>(write.record_count),
                                      write.cost_bytes};
  const std::optional<TimePoint> time =
      usage.admits_only_discards && write.data_bytes > 0
          ? std::nullopt
          : pacer_.get_admission_time(usage, paid_iops_, paced_write, now);
  if (!time) {
    COUNT_PROBE("host.dirty_budget_full");
  }
  if (!time || *time > now) {
    // A slow destage says nothing about the volume's rate, so this does not make it excess.
    share_.clear_delay(/*is_write=*/true);
    budget_delay_time_ = time.value_or(TimePoint::max());
    return Delay{Reason::kDirtyBudget, budget_delay_time_};
  }
  budget_delay_time_ = std::min(budget_delay_time_, now);
  pacer_.record_admission(paced_write, *time, now);
  share_.record_admission(write.data_bytes, now);
  link_share_.record_write(paced_write.paid_io_count, write.data_bytes, now);
  if (!write.has_waited) {
    share_.clear_delay(/*is_write=*/true);
  }
  record_delivery(paced_write.paid_io_count, now);
  if (write.record_count > 1) {
    overhead_meter_.record_amount(io_count - paced_write.paid_io_count, now);
  }
  return std::nullopt;
}

void VolumeAdmission::record_delivery(double io_count, TimePoint now) {
  delivery_meter_.record_amount(io_count, now);
  recent_delivery_meter_.record_amount(io_count, now);
  if (shard_ != nullptr) {
    shard_->record_delivery(member_, io_count, now);
  }
}

void VolumeAdmission::record_overhead(std::uint64_t io_count) {
  if (io_count > 0) {
    overhead_meter_.record_amount(static_cast<double>(io_count), loop_.get_time());
  }
}

double VolumeAdmission::get_overhead_ratio() const {
  const TimePoint now = loop_.get_time();
  return std::min(overhead_meter_.get_rate(now) / (recent_delivery_meter_.get_rate(now) + 1),
                  kMaxOverheadRatio);
}

void VolumeAdmission::fill_report(proto::VolumeReport& report) const {
  const TimePoint now = loop_.get_time();
  report.set_delivered_iops(static_cast<std::uint64_t>(delivery_meter_.get_rate(now)));
  if (limit_delay_time_ > now - kThrottlingReportPeriod) {
    report.add_throttle_reasons("limit");
  }
  if (share_.get_delay_time() > now - kThrottlingReportPeriod) {
    report.add_throttle_reasons("fair_share");
  }
  if (budget_delay_time_ > now - kThrottlingReportPeriod) {
    report.add_throttle_reasons("dirty_budget");
  }
  if (const char* reason = link_share_.find_throttle_reason(now - kThrottlingReportPeriod, now)) {
    report.add_throttle_reasons(reason);
  }
  if (shard_ != nullptr && shard_->is_oversubscribed()) {
    report.add_throttle_reasons("host_oversubscribed");
  }
}

}  // namespace twinblk
