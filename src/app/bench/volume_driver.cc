#include "app/bench/volume_driver.h"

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

constexpr std::size_t kMaxPreparedRequestCount = 8;
constexpr std::uint64_t kMaxPreparedBytes = kMiB;
// Beyond this, verification precedes the next request.
constexpr std::uint64_t kMaxUnverifiedBytes = 2 * kMiB;
// Verification ranks as if it were due this long after the reply.
constexpr Duration kVerificationDelay = std::chrono::milliseconds(1);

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
  if ((prepared_.empty() && !has_next_request_) || !has_free_queue_slot()) {
    return TimePoint::max();
  }
  return prepared_.empty() ? start_time_ + next_request_.arrival_time
                           : prepared_.front().scheduled_time;
}

bool VolumeDriver::is_generating() const {
  return !prepared_.empty() && prepared_.back().is_write &&
         prepared_.back().processed_block_count < prepared_.back().range.count;
}

bool VolumeDriver::can_prepare_request() const {
  return has_next_request_ && prepared_.size() < kMaxPreparedRequestCount &&
         prepared_bytes_ < kMaxPreparedBytes;
}

TimePoint VolumeDriver::get_slice_deadline() const {
  if (is_generating()) {
    return prepared_.back().scheduled_time;
  }
  if (can_prepare_request()) {
    return start_time_ + next_request_.arrival_time;
  }
  return unverified_.empty() ? TimePoint::max()
                             : unverified_.front().completed_time + kVerificationDelay;
}

void VolumeDriver::run_slice(std::uint64_t max_block_count) {
  if (!is_generating() && can_prepare_request()) {
    prepare_request();
  }
  if (is_generating()) {
    generate_blocks(max_block_count);
  } else if (!unverified_.empty()) {
    verify_blocks(max_block_count);
  }
}

void VolumeDriver::prepare_request() {
  LoadRequest& request = prepared_.emplace_back();
  request.range = next_request_.range;
  request.is_write = next_request_.is_write;
  request.scheduled_time = start_time_ + next_request_.arrival_time;
  connection_->allocate_segments(request);
  prepared_bytes_ += request.range.get_size_bytes();
  if (request.is_write) {
    verifier_.prepare_write(request.operation, request.range);
  } else {
    verifier_.prepare_read(request.operation, request.range);
  }
  select_next_request();
}

void VolumeDriver::generate_blocks(std::uint64_t max_block_count) {
  LoadRequest& request = prepared_.back();
  std::uint64_t& index = request.processed_block_count;
  for (; index < request.range.count && max_block_count > 0; ++index, --max_block_count) {
    verifier_.generate_data(request.operation, index, request.get_block(index));
  }
}

void VolumeDriver::verify_blocks(std::uint64_t max_block_count) {
  LoadRequest& request = unverified_.front();
  std::uint64_t& index = request.processed_block_count;
  for (; index < request.range.count && max_block_count > 0; ++index, --max_block_count) {
    ReadVerdict verdict =
        verifier_.verify_block(request.operation, index, request.get_block(index));
    if (verdict.outcome > request.verdict.outcome) {
      request.verdict = std::move(verdict);
    }
  }
  if (index < request.range.count) {
    return;
  }
  ++measurements_.verified_read_count;
  measurements_.torn_read_count += request.verdict.outcome == ReadOutcome::kTorn ? 1 : 0;
  if (request.verdict.outcome >=
      (options_.require_atomic_blocks ? ReadOutcome::kTorn : ReadOutcome::kWrong)) {
    ++measurements_.wrong_read_count;
    record_failure(request.verdict.description);
  }
  unverified_bytes_ -= request.range.get_size_bytes();
  connection_->free_segments(request);
  unverified_.pop_front();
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
  if (phase_ == BenchmarkPhase::kLoad &&
      now >= end_time_ + (is_open_loop() ? kBacklogTimeout : Duration(0))) {
    discard_unsent_requests(now);
  }
  if (now < get_next_send_time()) {
    return {};
  }
  while (unverified_bytes_ > kMaxUnverifiedBytes) {
    verify_blocks(UINT64_MAX);
  }
  if (prepared_.empty()) {
    prepare_request();
  }
  if (prepared_.size() == 1 && is_generating()) {
    generate_blocks(UINT64_MAX);
  }
  requests_.splice(requests_.end(), prepared_, prepared_.begin());
  LoadRequest& request = requests_.back();
  prepared_bytes_ -= request.range.get_size_bytes();
  in_flight_bytes_ += request.range.get_size_bytes();
  if (request.is_write) {
    verifier_.start_write(request.operation);
  } else {
    verifier_.start_read(request.operation);
  }
  RETURN_IF_ERROR(connection_->send_request(request));
  if (!is_open_loop()) {
    request.scheduled_time = request.sent_time;
  }
  if (phase_ == BenchmarkPhase::kLoad && request.scheduled_time >= measurement_start_time_) {
    measurements_.offered.record_request(request.scheduled_time - measurement_start_time_,
                                         request.range);
    measurements_.scheduling_lag.record_latency(request.sent_time - request.scheduled_time);
  }
  return {};
}

// In an open loop, omitting these would hide an overload, so each counts with the time that it has
// waited so far.
void VolumeDriver::discard_unsent_requests(TimePoint now) {
  const auto record_unsent = [&](BlockRange range, bool is_write, TimePoint scheduled_time) {
    measurements_.offered.record_request(scheduled_time - measurement_start_time_, range);
    record_latency(range, is_write, scheduled_time, now);
    ++measurements_.unsent_request_count;
  };
  for (LoadRequest& request : prepared_) {
    if (is_open_loop()) {
      record_unsent(request.range, request.is_write, request.scheduled_time);
    }
    connection_->free_segments(request);
  }
  prepared_.clear();
  prepared_bytes_ = 0;
  for (; has_next_request_ && is_open_loop(); select_next_request()) {
    record_unsent(next_request_.range, next_request_.is_write,
                  start_time_ + next_request_.arrival_time);
  }
  has_next_request_ = false;
}

Status VolumeDriver::process_events(const pollfd& descriptor) {
  RETURN_IF_ERROR(connection_->process_events(descriptor));
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    if (!request->is_complete) {
      continue;
    }
    finish_request(*request);
    if (request->is_write || request->error_number != 0) {
      connection_->free_segments(*request);
      requests_.erase(request);
    } else {
      unverified_bytes_ += request->range.get_size_bytes();
      unverified_.splice(unverified_.end(), requests_, request);
    }
  }
  return {};
}

void VolumeDriver::finish_request(LoadRequest& request) {
  const bool is_successful = request.error_number == 0;
  const std::uint64_t size_bytes = request.range.get_size_bytes();
  in_flight_bytes_ -= size_bytes;
  if (request.is_write) {
    verifier_.finish_write(request.operation, is_successful);
  } else {
    verifier_.finish_read(request.operation);
  }
  if (!is_successful) {
    ++measurements_.error_count;
    record_failure(fmt::format("{} of offset={} size_bytes={} failed: {}",
                               request.is_write ? "write" : "read",
                               request.range.first * kBlockSize, size_bytes,
                               std::generic_category().message(request.error_number)));
    return;
  }
  completed_bytes_ += size_bytes;
  if (phase_ == BenchmarkPhase::kLoad) {
    measurements_.completed.record_request(request.completed_time - measurement_start_time_,
                                           request.range);
    record_latency(request.range, request.is_write, request.scheduled_time, request.completed_time);
    sample_write(request);
  } else if (phase_ == BenchmarkPhase::kVerification) {
    measurements_.verified_bytes += size_bytes;
    measurements_.verification_duration = request.completed_time - start_time_;
  } else {
    measurements_.prefill_duration = request.completed_time - start_time_;
  }
}

void VolumeDriver::sample_write(const LoadRequest& request) {
  if (options_.write_sample_interval > 0 && volume_.group == VolumeGroup::kMeasured &&
      request.is_write && request.range.count == 1 &&
      request.scheduled_time >= measurement_start_time_ &&
      ++measured_write_count_ % options_.write_sample_interval == 0) {
    measurements_.write_samples.push_back(
        {request.scheduled_time, request.sent_time, request.completed_time});
  }
}

void VolumeDriver::record_latency(BlockRange range, bool is_write, TimePoint scheduled_time,
                                  TimePoint now) {
  if (scheduled_time < measurement_start_time_) {
    return;
  }
  (is_write ? measurements_.write : measurements_.read).record_latency(now - scheduled_time);
  if (is_write) {
    measurements_.write_backlog.record_request(scheduled_time, now);
  }
  if (is_write && range.count == 1) {
    measurements_.write_4k.record_latency(now - scheduled_time);
  } else if (is_write && range.get_size_bytes() > kMaxSmallBytes) {
    measurements_.write_large.record_latency(now - scheduled_time);
  }
}

void VolumeDriver::record_failure(std::string_view description) {
  if (measurements_.failures.size() < kMaxFailureCount) {
    measurements_.failures.push_back(fmt::format("volume {}: {}", volume_.name, description));
  }
}

}  // namespace twinblk
