#pragma once

#include <deque>
#include <functional>
#include <string>

#include "backend/node/store/drive_state.h"
#include "backend/node/store/metadata_log.h"

namespace twinblk::stripe {

// Makes a drive's operations durable in rounds, and then applies them to its state. A round is one
// frame and one sync, which also covers the pages of the round's new units. During a checkpoint
// each frame begins with a slice of it.
class MetadataCommitter {
 public:
  using EffectHandler = std::function<void(const OperationEffects&)>;

  // The arguments outlive it.
  MetadataCommitter(EventLoop& loop, storage::SpaceWaitingDevice& device,
                    const Device& backing_device, const DriveSuperblock& superblock,
                    EffectHandler handle_effects);

  const DriveSuperblock& get_superblock() const { return log_.get_superblock(); }
  const DriveState& get_state() const { return state_; }
  const Status& get_failure() const { return failure_; }
  // Zero between rounds.
  Duration get_round_duration() const;
  // The duration of the current or the previous round, without the wait for the CPU. If that was
  // slow, it starts an empty round, so that an idle drive shows its recovery.
  Duration measure_latency();
  // A checkpoint of a state within these limits always fits a half of the log.
  std::uint64_t get_max_index_bytes() const { return get_half_bytes() * 3 / 8; }
  std::uint64_t get_max_record_bytes() const { return get_half_bytes() / 8; }
  std::uint64_t get_max_update_bytes() const { return std::min(get_half_bytes() / 16, kMiB); }

  // Call one of these first. They return the drive's free pages. Formatting applies `operations`,
  // and writes neither to the pages that they exclude nor, until the end, to the superblocks.
  Future<Result<PageAllocator>> format_drive(std::string operations);
  // `last_new_units` receives the units whose pages a crash may have torn. The next commit must
  // delete the torn ones.
  Future<Result<PageAllocator>> load_drive(std::vector<StripeId>& last_new_units);

  // Commits up to get_max_update_bytes() atomically and in call order. Destroying the Future does
  // not cancel it.
  Future<Status> commit_operations(std::string operations);
  // Rewrites all metadata soon, which repairs its latent errors, and then erases its former copies.
  void request_rewrite();
  // Fails every later commit.
  void fail_drive(const Status& cause);

 private:
  struct Update {
    std::string operations;
    Promise<Status> result;
  };

  std::uint64_t get_half_bytes() const { return log_.get_half_page_count() * kFramePageBodyBytes; }
  bool needs_checkpoint(std::uint64_t update_bytes) const;
  bool has_work() const;
  void start_rounds();
  Future<> run_rounds();
  Future<> measure_scheduling_delay();
  // Of the current round, without the time in which the shard waited for its CPU.
  Duration get_device_time() const;
  Future<Status> write_round(std::string operations);

  EventLoop& loop_;
  storage::SpaceWaitingDevice& device_;
  const Device& backing_device_;  // Only for the space of its file system.
  EffectHandler handle_effects_;
  MetadataLog log_;
  DriveState state_;
  std::deque<Update> queue_;
  Condition update_queued_;
  bool is_rewrite_requested_ = false;
  std::optional<TimePoint> round_start_time_;
  Duration previous_round_duration_{};
  Duration previous_device_time_{};
  // The lateness of the current round's timers, and the deadline of the next one.
  Duration scheduling_delay_{};
  TimePoint sample_deadline_;
  TimePoint erasure_time_;  // Of the next slice, at the earliest.
  Status failure_;
  Future<> rounds_;
};

}  // namespace twinblk::stripe
