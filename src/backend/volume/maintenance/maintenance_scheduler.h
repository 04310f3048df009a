#pragma once

#include <cstdint>
#include <optional>

#include "backend/volume/maintenance/collector.h"
#include "backend/volume/maintenance/group_evacuator.h"
#include "backend/volume/volume_context.h"
#include "base/backoff.h"

namespace twinblk::stripe {

// Loads the map, and then decides when to write checkpoints and to collect garbage. Together with
// wait_for_commit_capacity(), it keeps the commit records and undersized stripes at most 64 each.
class MaintenanceScheduler {
 public:
  explicit MaintenanceScheduler(VolumeContext& context);

  // Completes when the caller may add a commit record, or the volume has failed.
  Future<> wait_for_commit_capacity(bool adds_entries);
  // See StripeVolume.
  Future<Status> collect_before_release();

 private:
  Future<> run_maintenance();
  Future<> wait_for_step();
  Duration compute_commit_interval() const;
  // Completes at `deadline`, or when the store's policy allows more collection than `known`.
  Future<> wait_for_policy_change(StorePolicy known, TimePoint deadline);
  // These return false if there is nothing to do.
  Future<bool> run_step();
  Future<bool> collect_garbage();
  void record_round(CollectionResult result, std::uint64_t block_count, std::size_t record_count);
  double choose_garbage_allowance() const;
  std::uint64_t choose_round_block_count() const;
  void update_idle_state();
  bool is_idle() const;
  bool is_cluster_full() const;
  std::uint64_t get_checkpoint_threshold() const;
  bool is_checkpoint_urgent() const;
  bool is_checkpoint_due() const;

  VolumeContext& context_;
  GroupEvacuator evacuator_{context_};
  bool has_own_checkpoint_ = false;
  bool was_last_step_checkpoint_ = false;
  std::uint64_t max_round_block_count_;
  TimePoint commit_time_ = TimePoint::min();  // When the latest commit was admitted.
  TimePoint checkpoint_time_;
  TimePoint interval_end_time_;
  std::uint64_t interval_start_block_count_ = 0;
  bool was_interval_idle_ = false;
  Sequence checkpoint_sequence_{};  // The destaged one when the last checkpoint began.
  // Of a round without gain. No other starts until the interval ends or the policy changes.
  std::optional<StorePolicy> paused_policy_;
  std::optional<TimePoint> space_retry_time_;  // Set if the last round found no space.
  std::uint64_t no_space_round_count_ = 0;     // Since the last round that fitted.
  Backoff space_backoff_{std::chrono::milliseconds(100), std::chrono::seconds(8)};
  std::uint32_t release_count_ = 0;  // Of calls in progress.
  std::uint64_t step_count_ = 0;
  std::uint64_t empty_step_count_ = 0;  // Those that found nothing to do.
  Condition step_completed_;
  Future<> maintenance_;
};

}  // namespace twinblk::stripe
