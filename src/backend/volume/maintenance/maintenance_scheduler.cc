#include "backend/volume/maintenance/maintenance_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "backend/volume/maintenance/checkpointer.h"
#include "backend/volume/maintenance/merge_policy.h"
#include "backend/volume/maintenance/stripe_deleter.h"
#include "backend/volume/map_loader.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// A checkpoint starts at the first of each pair, and the guest's commits wait at the second.
constexpr std::size_t kCheckpointRecordCount = 40;
constexpr std::size_t kMaxRecordCount = 61;
constexpr std::size_t kCheckpointUndersizedCount = 24;
constexpr std::size_t kMaxUndersizedCount = 56;
constexpr std::uint64_t kCheckpointEntryCount = 2'000'000;
constexpr std::uint64_t kMaxEntryCount = 3'000'000;
// While a step runs, the last commits below a limit are spaced as if they had to last this period.
constexpr int kMaxSpacedCommitCount = 30;
constexpr Duration kCommitSpacingPeriod = std::chrono::milliseconds(1500);

// Under random writes a checkpoint rewrites the whole map, so their number follows its size.
constexpr std::uint64_t kCheckpointLiveDivisor = 32;
constexpr std::uint64_t kMinCheckpointStripeCount = 4;
// Until a checkpoint, overwritten blocks count as live, so this also limits the garbage.
constexpr std::uint64_t kMaxThresholdMultiple = 4;
constexpr std::size_t kMinUndersizedRecordCount = 22;
constexpr std::uint64_t kMinRoundStripeCount = 8;
// No checkpoint runs during a round, so the commits that it may last for are limited.
constexpr std::uint64_t kRecordsPerRound = 8;
// A volume is idle if an interval overwrites at most this part of it.
constexpr std::uint64_t kIdleLiveDivisor = 4096;
// Enough to finish a step, write a checkpoint and merge its undersized stripes.
constexpr std::uint64_t kMaxAwaitedStepCount = 4;
// These take about a minute, and end with the smallest possible round.
constexpr std::uint64_t kMaxReleaseNoSpaceRoundCount = 16;
constexpr Duration kFullClusterPollInterval = std::chrono::seconds(5);
constexpr Duration kPolicyPollInterval = std::chrono::seconds(1);

// True if a round may find or gain something under `policy` that it did not under `known`.
bool has_space_state_changed(const StorePolicy& known, const StorePolicy& policy) {
  return policy.usual_code != known.usual_code || policy.lacks_space != known.lacks_space ||
         policy.is_full != known.is_full || policy.is_exhausted != known.is_exhausted;
}

}  // namespace

MaintenanceScheduler::MaintenanceScheduler(VolumeContext& context)
    : context_(context),
      max_round_block_count_(context.options.stripe_data_page_count),
      checkpoint_time_(context.loop.get_time()),
      interval_end_time_(checkpoint_time_ + context.options.idle_interval),
      maintenance_(run_maintenance()) {}

Future<> MaintenanceScheduler::wait_for_step() {
  Future<> step = step_completed_.wait();
  context_.changed.notify_all();
  while (!step.is_ready() && context_.commits.get_failure().is_ok()) {
    Future<> change = context_.changed.wait();
    co_await wait_for_any(step, change);
  }
}

// Small commits would reach a limit early in a long step, and the guest would stall for the rest of
// it. Spaced ones become larger instead.
Duration MaintenanceScheduler::compute_commit_interval() const {
  const auto count_free = [](std::size_t count, std::size_t limit) {
    return static_cast<int>(limit - std::min(count, limit - 1));
  };
  const int free_count =
      std::min(count_free(context_.commits.get_records().size(), kMaxRecordCount),
               count_free(context_.count_undersized_stripes(), kMaxUndersizedCount));
  return free_count > kMaxSpacedCommitCount ? Duration() : kCommitSpacingPeriod / free_count;
}

Future<> MaintenanceScheduler::wait_for_commit_capacity(bool adds_entries) {
  if (const TimePoint time = commit_time_ + compute_commit_interval();
      time > context_.loop.get_time()) {
    co_await wait_at_most(context_.loop, time - context_.loop.get_time(), wait_for_step());
  }
  // Undersized stripes stay if they are unreadable, or merging them would take space (B8).
  const std::uint64_t max_step_count = step_count_ + kMaxAwaitedStepCount;
  while (context_.commits.get_failure().is_ok() &&
         (context_.commits.get_records().size() >= kMaxRecordCount ||
          (adds_entries &&
           context_.commits.count_replayed_entries() >=
               std::min(kMaxEntryCount, kMaxThresholdMultiple * get_checkpoint_threshold())) ||
          (context_.count_undersized_stripes() >= kMaxUndersizedCount &&
           step_count_ < max_step_count))) {
    COUNT_PROBE("stripe_volume.delayed_commit");
    const DestageThrottle::CommitWait wait(context_.destage_throttle);
    co_await wait_for_step();
  }
  commit_time_ = context_.loop.get_time();
}

Future<Status> MaintenanceScheduler::collect_before_release() {
  ++release_count_;
  const absl::Cleanup end_release = [this] { --release_count_; };
  // The step in progress may have begun before this call.
  co_await wait_for_step();
  for (bool is_complete = false; !is_complete && context_.commits.get_failure().is_ok();) {
    while (!is_deletion_complete(context_) && context_.commits.get_failure().is_ok()) {
      co_await context_.changed.wait();
    }
    // The lease keeps its host from being drained, and from taking that of a deletion.
    const bool should_retry = no_space_round_count_ < kMaxReleaseNoSpaceRoundCount;
    if (space_retry_time_ && should_retry) {
      co_await context_.loop.sleep_until(*space_retry_time_);
    }
    const std::uint64_t empty_step_count = empty_step_count_;
    co_await wait_for_step();
    is_complete = empty_step_count_ > empty_step_count && is_deletion_complete(context_) &&
                  (!space_retry_time_ || !should_retry);
  }
  co_return context_.commits.get_failure();
}

Future<> MaintenanceScheduler::run_maintenance() {
  co_await load_map(context_);
  const Future<> index_page_watch = watch_lost_index_pages(context_);
  while (context_.commits.get_failure().is_ok()) {
    context_.garbage.record_writes(context_.guest_block_count, context_.loop.get_time());
    update_idle_state();
    Future<> change = context_.changed.wait();
    const StorePolicy policy = context_.store.get_policy();
    const bool has_worked = co_await run_step();
    ++step_count_;
    empty_step_count_ += has_worked ? 0 : 1;
    step_completed_.notify_all();
    if (!has_worked) {
      const TimePoint now = context_.loop.get_time();
      const TimePoint deadline = is_cluster_full() || !context_.closed_groups.empty()
                                     ? now + kFullClusterPollInterval
                                     : interval_end_time_;
      Future<> timer = wait_for_policy_change(policy, space_retry_time_.value_or(deadline));
      co_await wait_for_any(change, timer);
    }
  }
}

// Nothing notifies a volume that other volumes have filled the cluster, or that an outage is over.
Future<> MaintenanceScheduler::wait_for_policy_change(StorePolicy known, TimePoint deadline) {
  for (StorePolicy policy = known;
       context_.loop.get_time() < deadline && !has_space_state_changed(known, policy) &&
       policy.garbage_allowance >= known.garbage_allowance;
       policy = context_.store.get_policy()) {
    co_await context_.loop.sleep_until(
        std::min(deadline, context_.loop.get_time() + kPolicyPollInterval));
  }
}

Future<bool> MaintenanceScheduler::run_step() {
  // A fast writer makes the next checkpoint urgent during each one, so the two take turns.
  if (std::exchange(was_last_step_checkpoint_, false) || !is_checkpoint_urgent()) {
    const bool has_collected = co_await collect_garbage();
    if (has_collected) {
      co_return true;
    }
  }
  if (!is_checkpoint_urgent() && !is_checkpoint_due()) {
    co_return false;
  }
  checkpoint_time_ = context_.loop.get_time();
  checkpoint_sequence_ = Sequence{context_.commits.get_root().destaged_sequence()};
  const Status status = co_await write_checkpoint(context_, is_idle());
  has_own_checkpoint_ = status.is_ok();
  was_last_step_checkpoint_ = true;
  co_return true;
}

Future<bool> MaintenanceScheduler::collect_garbage() {
  if (paused_policy_ && has_space_state_changed(*paused_policy_, context_.store.get_policy())) {
    paused_policy_.reset();
  }
  if (space_retry_time_ && *space_retry_time_ <= context_.loop.get_time()) {
    space_retry_time_.reset();
  }
  Victims victims;
  if (!paused_policy_ && !space_retry_time_) {
    const CollectionOptions options{choose_garbage_allowance(), choose_round_block_count()};
    victims = co_await choose_victims(context_, options);
  }
  if (victims.ordinals.empty()) {
    context_.destage_throttle.remove_limit();
    if (is_cluster_full() || space_retry_time_) {
      co_return false;
    }
    co_return co_await evacuator_.run_step(get_checkpoint_threshold() / 4);
  }
  std::uint64_t block_count = 0;
  for (const Ordinal ordinal : victims.ordinals) {
    block_count += context_.stripes.find_stripe(ordinal)->live_page_count;
  }
  const std::size_t record_count = context_.commits.get_records().size();
  const CollectionResult result = co_await collect_stripes(context_, std::move(victims));
  record_round(result, block_count, context_.commits.get_records().size() - record_count);
  co_return true;
}

void MaintenanceScheduler::record_round(CollectionResult result, std::uint64_t block_count,
                                        std::size_t record_count) {
  // Rounds that failed together return smaller and at different times, so that some complete.
  if (result == CollectionResult::kNoSpace) {
    ++no_space_round_count_;
    const Duration delay = space_backoff_.take_delay();
    const auto jitter_count =
        context_.loop.generate_random() % static_cast<std::uint64_t>(delay.count());
    space_retry_time_ = context_.loop.get_time() + delay / 2 + Duration(jitter_count);
    max_round_block_count_ = std::max<std::uint64_t>(block_count / 2, 1);
    return;
  }
  space_backoff_.reset_delay();
  no_space_round_count_ = 0;
  max_round_block_count_ =
      record_count > kRecordsPerRound
          ? std::max<std::uint64_t>(block_count * kRecordsPerRound / record_count,
                                    context_.options.stripe_data_page_count / 2)
          : std::min(2 * max_round_block_count_, kCheckpointEntryCount);
  if (result == CollectionResult::kNoGain) {
    paused_policy_ = context_.store.get_policy();
  }
}

double MaintenanceScheduler::choose_garbage_allowance() const {
  const double allowance =
      context_.garbage.get_allowance(context_.store.get_policy().garbage_allowance);
  return is_idle() ? std::min(allowance, kIdleGarbageAllowance) : allowance;
}

std::uint64_t MaintenanceScheduler::choose_round_block_count() const {
  const std::uint64_t stripe_size = context_.options.stripe_data_page_count;
  std::uint64_t count =
      std::max(kMinRoundStripeCount * stripe_size, get_checkpoint_threshold() / 8);
  // A round frees nothing before it ends, so it shrinks with the free space.
  if (is_cluster_full()) {
    const double fraction = context_.store.get_policy().garbage_allowance / kIdleGarbageAllowance;
    count = stripe_size *
            std::max<std::uint64_t>(static_cast<std::uint64_t>(fraction * kMinRoundStripeCount), 1);
  }
  return std::min(count, max_round_block_count_);
}

void MaintenanceScheduler::update_idle_state() {
  const TimePoint now = context_.loop.get_time();
  const bool is_busy = context_.guest_block_count - interval_start_block_count_ >
                       context_.stripes.get_totals().live_page_count / kIdleLiveDivisor;
  was_interval_idle_ = !is_busy && (was_interval_idle_ || now >= interval_end_time_);
  if (now >= interval_end_time_) {
    interval_end_time_ = now + context_.options.idle_interval;
    interval_start_block_count_ = context_.guest_block_count;
    paused_policy_.reset();
  }
}

// Nothing collects a volume without a holder, so a release counts as idle.
bool MaintenanceScheduler::is_idle() const { return was_interval_idle_ || release_count_ > 0; }

bool MaintenanceScheduler::is_cluster_full() const {
  return context_.store.get_policy().garbage_allowance <= kIdleGarbageAllowance;
}

std::uint64_t MaintenanceScheduler::get_checkpoint_threshold() const {
  return std::clamp(context_.stripes.get_totals().live_page_count / kCheckpointLiveDivisor,
                    kMinCheckpointStripeCount * context_.options.stripe_data_page_count,
                    kCheckpointEntryCount);
}

bool MaintenanceScheduler::is_checkpoint_urgent() const {
  // Only a checkpoint finds out what an overwrite, a discard, a revert or a deletion has freed.
  std::uint64_t zeroed_block_count = 0;
  for (const ReplayedRecord& record : context_.commits.get_records()) {
    zeroed_block_count += record.zeroed_block_count;
  }
  const std::size_t record_count = context_.commits.get_records().size();
  return !has_own_checkpoint_ || record_count >= kCheckpointRecordCount ||
         context_.commits.count_replayed_entries() + zeroed_block_count >=
             get_checkpoint_threshold() ||
         std::ranges::any_of(context_.commits.get_records(), &ReplayedRecord::may_remove_state) ||
         (zeroed_block_count > 0 && is_cluster_full()) ||
         (record_count > 0 &&
          Sequence{context_.commits.get_root().destaged_sequence()} > checkpoint_sequence_ &&
          context_.store.get_policy().is_full) ||
         (record_count >= kMinUndersizedRecordCount &&
          context_.count_undersized_stripes() >= kCheckpointUndersizedCount) ||
         context_.memory.is_checkpoint_needed() || is_merge_due(context_, is_idle());
}

bool MaintenanceScheduler::is_checkpoint_due() const {
  return (!context_.commits.get_records().empty() || context_.commits.has_uncovered_stripes()) &&
         (release_count_ > 0 ||
          context_.loop.get_time() >= checkpoint_time_ + context_.options.idle_interval);
}

}  // namespace twinblk::stripe
