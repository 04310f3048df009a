#include "backend/node/store/metadata_committer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// A round takes further updates while it stays within this size.
constexpr std::uint64_t kRoundBytes = 32 * kKiB;
constexpr std::uint64_t kMinSliceBytes = 128 * kKiB;
// A slice is this many times as large as its round's updates, so a checkpoint and the updates
// during it take at most 1.5 times the largest state. docs/reference/formats/stripe-drive.md has
// the bound.
constexpr std::uint64_t kSliceFactor = 8;
// A generation has this many bytes of updates even if the state is small.
constexpr std::uint64_t kMinGenerationBytes = 4 * kMiB;
// On a nearly full file system the generations are short, so they reuse allocated pages (B8).
constexpr std::uint64_t kLowSpaceBytes = 8 * kMinGenerationBytes;
constexpr std::uint64_t kLowSpaceGenerationBytes = kPreallocatedLogPageCount / 2 * kBlockSize;
constexpr Duration kMaxNormalRoundDuration = std::chrono::milliseconds(400);
// A faster round cancels its timer, and so causes no wake-up.
constexpr Duration kDelaySampleInterval = std::chrono::milliseconds(5);
// After a round without updates, the device is idle for this many times the round's duration.
constexpr int kIdleFactor = 3;
// An erasure takes at most 1% of the device's time, also between updates.
constexpr int kErasureIdleFactor = 100;

}  // namespace

MetadataCommitter::MetadataCommitter(EventLoop& loop, storage::SpaceWaitingDevice& device,
                                     const Device& backing_device,
                                     const DriveSuperblock& superblock,
                                     EffectHandler handle_effects)
    : loop_(loop),
      device_(device),
      backing_device_(backing_device),
      handle_effects_(std::move(handle_effects)),
      log_(device, superblock),
      state_(superblock.page_count) {}

Duration MetadataCommitter::get_round_duration() const {
  return round_start_time_ ? loop_.get_time() - *round_start_time_ : Duration::zero();
}

Duration MetadataCommitter::measure_latency() {
  if (previous_round_duration_ > kMaxNormalRoundDuration &&
      (!rounds_.is_pending() || (log_.is_erasing() && queue_.empty() && !round_start_time_))) {
    std::ignore = commit_operations(std::string());
  }
  return std::max(previous_device_time_, get_device_time());
}

Duration MetadataCommitter::get_device_time() const {
  return round_start_time_
             ? std::min(loop_.get_time(), sample_deadline_) - *round_start_time_ - scheduling_delay_
             : Duration::zero();
}

Future<> MetadataCommitter::measure_scheduling_delay() {
  scheduling_delay_ = {};
  for (sample_deadline_ = *round_start_time_ + kDelaySampleInterval;;) {
    co_await loop_.sleep_until(sample_deadline_);
    const TimePoint now = loop_.get_time();
    scheduling_delay_ += now - sample_deadline_;
    sample_deadline_ = now + kDelaySampleInterval;
  }
}

Future<Result<PageAllocator>> MetadataCommitter::format_drive(std::string operations) {
  OperationEffects effects;
  CO_RETURN_IF_ERROR(state_.apply_operations(operations, effects));
  state_.index_groups();
  Result<PageAllocator> allocator = state_.find_free_pages({{0, kSuperblockCount}});
  CO_RETURN_IF_ERROR(allocator);
  Status status = co_await log_.create_log(*allocator);
  state_.start_checkpoint();
  while (status.is_ok() && !log_.is_generation_published()) {
    status = co_await write_round(std::string());
  }
  CO_RETURN_IF_ERROR(status);
  co_return std::move(allocator);
}

Future<Result<PageAllocator>> MetadataCommitter::load_drive(std::vector<StripeId>& last_new_units) {
  const Status incomplete(ErrorCode::kCorruption, "the drive's log ends within its checkpoint");
  OperationEffects effects;
  const MetadataLog::FrameHandler handler = [&](std::string_view payload, bool starts_generation) {
    if (starts_generation) {
      RETURN_IF_ERROR(state_.is_checkpoint_complete() ? Status() : incomplete);
      state_.start_checkpoint();
    }
    effects = {};
    return state_.apply_operations(payload, effects);
  };
  const Status status = co_await log_.replay_frames(handler);
  CO_RETURN_IF_ERROR(status);
  if (log_.is_generation_published() && !state_.is_checkpoint_complete()) {
    co_return incomplete;
  }
  state_.index_groups();
  last_new_units = std::move(effects.new_units);
  Result<PageAllocator> allocator = state_.find_free_pages(log_.list_extents());
  CO_RETURN_IF_ERROR(allocator);
  // A copy that is corrupt, or older because of a crash, must not remain as the fallback.
  const Status written = co_await log_.write_superblocks();
  CO_RETURN_IF_ERROR(written);
  co_return std::move(allocator);
}

void MetadataCommitter::fail_drive(const Status& cause) {
  if (failure_.is_ok()) {
    COUNT_PROBE("drive.failed");
    failure_ = make_error(ErrorCode::kIoError, "drive_id={:016x} has failed: {}",
                          to_integer(get_superblock().drive_id), cause);
    spdlog::error("{}", failure_);
  }
}

Future<Status> MetadataCommitter::commit_operations(std::string operations) {
  if (!failure_.is_ok()) {
    return Future<Status>::make_ready(failure_);
  }
  Future<Status> result = queue_.emplace_back(Update{std::move(operations)}).result.get_future();
  start_rounds();
  return result;
}

void MetadataCommitter::request_rewrite() {
  is_rewrite_requested_ = true;
  start_rounds();
}

void MetadataCommitter::start_rounds() {
  update_queued_.notify_all();
  if (!rounds_.is_pending()) {
    rounds_ = run_rounds();
  }
}

bool MetadataCommitter::has_work() const {
  return !queue_.empty() ||
         (failure_.is_ok() &&
          (is_rewrite_requested_ || !log_.is_generation_published() || log_.is_erasing()));
}

bool MetadataCommitter::needs_checkpoint(std::uint64_t update_bytes) const {
  const std::uint64_t state_bytes = state_.get_index_bytes() + state_.get_record_bytes();
  const std::optional<BackingSpace> space = backing_device_.get_backing_space();
  const std::uint64_t min_bytes = space && space->available_bytes < kLowSpaceBytes
                                      ? kLowSpaceGenerationBytes
                                      : kMinGenerationBytes;
  const std::uint64_t max_page_count =
      std::min(log_.get_half_page_count(), (state_bytes * 3 / 2 + min_bytes) / kBlockSize);
  return is_rewrite_requested_ ||
         log_.get_used_page_count() + count_frame_pages(update_bytes) > max_page_count;
}

Future<> MetadataCommitter::run_rounds() {
  while (has_work()) {
    co_await loop_.yield();  // Collects the updates that arrive together.
    const bool erases = queue_.empty() && !is_rewrite_requested_ &&
                        log_.is_generation_published() && log_.is_erasing();
    if (erases && loop_.get_time() < erasure_time_) {
      co_await wait_at_most(loop_, erasure_time_ - loop_.get_time(), update_queued_.wait());
      continue;
    }
    std::string operations;
    std::size_t update_count = 0;
    for (const Update& update : queue_) {
      if (update_count > 0 && operations.size() + update.operations.size() > kRoundBytes) {
        break;
      }
      operations += update.operations;
      ++update_count;
    }
    if (failure_.is_ok()) {
      round_start_time_ = loop_.get_time();
      const Future<> delay_measurement = measure_scheduling_delay();
      Future<Status> round = erases ? log_.erase_next_slice() : write_round(std::move(operations));
      const Status status = co_await round;
      if (!status.is_ok()) {
        fail_drive(status);
      }
    }
    previous_round_duration_ = get_round_duration();
    previous_device_time_ = get_device_time();
    round_start_time_.reset();
    if (erases) {
      erasure_time_ = loop_.get_time() + kErasureIdleFactor * previous_round_duration_;
    }
    for (; update_count > 0; --update_count) {
      queue_.front().result.set_value(failure_);
      queue_.pop_front();
    }
    if (queue_.empty() && has_work()) {
      co_await wait_at_most(loop_, kIdleFactor * previous_round_duration_, update_queued_.wait());
    }
  }
}

Future<Status> MetadataCommitter::write_round(std::string operations) {
  Status status;
  if (log_.is_generation_published() && needs_checkpoint(operations.size())) {
    if (std::exchange(is_rewrite_requested_, false)) {
      log_.start_erasure();
      status = co_await log_.write_layout();
      CO_RETURN_IF_ERROR(status);
    }
    log_.start_generation();
    state_.start_checkpoint();
  }
  // The slice describes the state before the updates, so it precedes them.
  std::string payload;
  if (!state_.is_checkpoint_complete()) {
    payload =
        state_.take_checkpoint_slice(std::max(kMinSliceBytes, kSliceFactor * operations.size()));
  }
  payload += operations;
  status = co_await log_.append_frame(loop_.get_time(), std::move(payload));
  CO_RETURN_IF_ERROR(status);
  status = co_await device_.sync();
  CO_RETURN_IF_ERROR(status);
  if (state_.is_checkpoint_complete() && !log_.is_generation_published()) {
    COUNT_PROBE("drive.checkpoint_completed");
    status = co_await log_.publish_generation();
    CO_RETURN_IF_ERROR(status);
  }
  OperationEffects effects;
  CO_RETURN_IF_ERROR(state_.apply_operations(operations, effects));
  handle_effects_(effects);
  co_return Status();
}

}  // namespace twinblk::stripe
