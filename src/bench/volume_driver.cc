#include "bench/volume_driver.h"

#include <system_error>
#include <utility>

namespace twinblk {
namespace {

// For the prefill and the verification pass.
constexpr std::uint64_t kPassRequestBlockCount = 256 * kKiB / kBlockSize;
constexpr std::size_t kPassQueueDepth = 8;

// An open loop delays arrivals beyond these limits. The delay is part of their latency.
constexpr std::size_t kMaxOpenLoopQueueDepth = 256;
constexpr std::uint64_t kMaxOpenLoopInFlightBytes = 64 * kMiB;
// How long after the end of the load a delayed arrival is still sent.
constexpr Duration kBacklogTimeout = std::chrono::seconds(1);

constexpr Duration kConnectionCheckDelay = std::chrono::milliseconds(200);
constexpr std::size_t kMaxFailureCount = 3;

}  // namespace

VolumeDriver::VolumeDriver(const BenchmarkOptions& options, std::size_t volume_index,
                           std::unique_ptr<BlockConnection> connection, std::uint64_t block_count,
                           std::uint64_t volume_key)
    : options_(options),
      volume_(options.volumes[volume_index]),
      block_count_(block_count),
      has_arrival_times_(compute_request_rate(options, volume_) > 0),
      generator_(options, volume_index, block_count),
      verifier_(volume_key, block_count),
      measurements_(options.duration),
      connection_(std::move(connection)) {}

void VolumeDriver::start_phase(BenchmarkPhase phase, TimePoint start_time) {
  phase_ = phase;
  start_time_ = start_time;
  measurement_start_time_ = start_time + options_.warm_up;
  end_time_ = measurement_start_time_ + options_.duration;
  completed_bytes_ = 0;
  next_request_ = {};
  select_next_request();
}

void VolumeDriver::select_next_request() {
  if (phase_ == BenchmarkPhase::kLoad) {
    next_request_ = generator_.generate_request();
    has_next_request_ = start_time_ + next_request_.arrival_time < end_time_;
    return;
  }
  next_request_.is_write = phase_ == BenchmarkPhase::kPrefill;
  BlockRange& range = next_request_.range;
  do {
    range = {range.get_end(), std::min(kPassRequestBlockCount, block_count_ - range.get_end())};
    has_next_request_ = range.count > 0;
  } while (has_next_request_ && !next_request_.is_write && !verifier_.is_any_block_written(range));
}

bool VolumeDriver::has_free_queue_slot() const {
  if (is_open_loop()) {
    return requests_.size() < kMaxOpenLoopQueueDepth &&
           in_flight_bytes_ < kMaxOpenLoopInFlightBytes;
  }
  return requests_.size() < (phase_ == BenchmarkPhase::kLoad
                                 ? options_.get_workload(volume_).queue_depth
                                 : kPassQueueDepth);
}

TimePoint VolumeDriver::get_next_send_time() const {
  return has_next_request_ && has_free_queue_slot() ? start_time_ + next_request_.arrival_time
                                                    : TimePoint::max();
}

Status VolumeDriver::send_due_request(TimePoint now) {
  if (!requests_.empty() && now - requests_.front().sent_time > options_.stall_timeout) {
    return make_error(ErrorCode::kTimeout, "no reply for offset={} within stall_timeout_ms={}",
                      requests_.front().range.first * kBlockSize,
                      options_.stall_timeout / std::chrono::milliseconds(1));
  }
  if (!requests_.empty() && now - requests_.front().sent_time > kConnectionCheckDelay) {
    RETURN_IF_ERROR(connection_->check_connection());
  }
  if (is_open_loop() && now >= end_time_ + kBacklogTimeout) {
    discard_unsent_requests(now);
  } else if (!is_open_loop() && phase_ == BenchmarkPhase::kLoad && now >= end_time_) {
    has_next_request_ = false;
  }
  if (now < get_next_send_time()) {
    return {};
  }
  LoadRequest& request = requests_.emplace_back();
  request.range = next_request_.range;
  request.is_write = next_request_.is_write;
  request.data = Buffer::allocate(request.range.get_size_bytes());
  in_flight_bytes_ += request.data.get_size();
  if (request.is_write) {
    verifier_.start_write(request.operation, request.range, request.data.get_mutable_bytes());
  } else {
    verifier_.start_read(request.operation, request.range);
  }
  RETURN_IF_ERROR(connection_->send_request(request));
  request.scheduled_time =
      is_open_loop() ? start_time_ + next_request_.arrival_time : request.sent_time;
  if (phase_ == BenchmarkPhase::kLoad && request.scheduled_time >= measurement_start_time_) {
    measurements_.offered.record_request(request.scheduled_time - measurement_start_time_,
                                         request.range);
    measurements_.scheduling_lag.record_latency(request.sent_time - request.scheduled_time);
  }
  select_next_request();
  return {};
}

// Omitting these would hide an overload, so each counts with the time that it has waited so far.
void VolumeDriver::discard_unsent_requests(TimePoint now) {
  for (; has_next_request_; select_next_request()) {
    const TimePoint scheduled_time = start_time_ + next_request_.arrival_time;
    measurements_.offered.record_request(scheduled_time - measurement_start_time_,
                                         next_request_.range);
    record_latency(next_request_.range, next_request_.is_write, scheduled_time, now);
    ++measurements_.unsent_request_count;
  }
}

Status VolumeDriver::process_events(const pollfd& descriptor) {
  RETURN_IF_ERROR(connection_->process_events(descriptor));
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (request->is_complete) {
      finish_request(*request);
      request = requests_.erase(request);
    } else {
      ++request;
    }
  }
  return {};
}

void VolumeDriver::finish_request(LoadRequest& request) {
  const bool is_successful = request.error_number == 0;
  in_flight_bytes_ -= request.data.get_size();
  ReadVerdict verdict;
  if (request.is_write) {
    verifier_.finish_write(request.operation, is_successful);
  } else {
    verdict = verifier_.finish_read(
        request.operation, is_successful ? request.data.get_bytes() : Buffer().get_bytes());
  }
  if (!is_successful) {
    ++measurements_.error_count;
    record_failure(fmt::format("{} of offset={} size_bytes={} failed: {}",
                               request.is_write ? "write" : "read",
                               request.range.first * kBlockSize, request.data.get_size(),
                               std::generic_category().message(request.error_number)));
    return;
  }
  measurements_.torn_read_count += verdict.outcome == ReadOutcome::kTorn ? 1 : 0;
  if (verdict.outcome >=
      (options_.require_atomic_blocks ? ReadOutcome::kTorn : ReadOutcome::kWrong)) {
    ++measurements_.wrong_read_count;
    record_failure(verdict.description);
  }
  completed_bytes_ += request.data.get_size();
  if (phase_ == BenchmarkPhase::kLoad) {
    measurements_.completed.record_request(request.completed_time - measurement_start_time_,
                                           request.range);
    record_latency(request.range, request.is_write, request.scheduled_time, request.completed_time);
  } else if (phase_ == BenchmarkPhase::kVerification) {
    measurements_.verified_bytes += request.data.get_size();
  }
}

void VolumeDriver::record_latency(BlockRange range, bool is_write, TimePoint scheduled_time,
                                  TimePoint now) {
  if (scheduled_time < measurement_start_time_) {
    return;
  }
  (is_write ? measurements_.write : measurements_.read).record_latency(now - scheduled_time);
  if (is_write && range.count == 1) {
    measurements_.write_4k.record_latency(now - scheduled_time);
  }
}

void VolumeDriver::record_failure(std::string_view description) {
  if (measurements_.failures.size() < kMaxFailureCount) {
    measurements_.failures.push_back(fmt::format("volume {}: {}", volume_.name, description));
  }
}

}  // namespace twinblk
