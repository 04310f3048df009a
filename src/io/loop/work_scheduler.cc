#include "io/loop/work_scheduler.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinblk {
namespace {

// Background work must not starve while requests leave no iteration idle. Its share of their time
// grows from zero, so that it does not prolong a brief busy period
// (journal/decisions/write-path.md).
constexpr Duration kEqualShareDelay = std::chrono::milliseconds(4);
constexpr double kMaxBackgroundShare = 1.5;
constexpr Duration kInitialBackgroundCredit = std::chrono::microseconds(-20);
constexpr Duration kMaxBackgroundCredit = std::chrono::microseconds(600);
// Small requests that are served one at a time can use up a core that would suffice for batches. So
// while large requests stay backlogged, their turn lasts a growing time instead of one slice.
constexpr Duration kMinBacklogDuration = std::chrono::milliseconds(1);
constexpr int kBacklogTurnDivisor = 100;
constexpr Duration kMaxBacklogTurn = std::chrono::microseconds(60);
// Bulk data evicts the code and state of requests from the processor's cache, so those that
// accumulate meanwhile take a seventh less time.
constexpr Duration kSaturatedTurn = std::chrono::microseconds(250);
// A send takes as long as the rest of a read. So a saturated thread starts newly scheduled tasks
// only at this interval, or when it has no other work, and a connection's messages share a send.
constexpr Duration kSaturatedTaskInterval = std::chrono::microseconds(400);
constexpr Duration kMaxReadDeferral = std::chrono::microseconds(400);
constexpr std::uint64_t kMaintenanceInterval = 3;
constexpr Duration kSmallWriteMemory = std::chrono::milliseconds(20);

void complete_promises(std::vector<Promise<void>>& promises) {
  for (Promise<void>& promise : promises) {
    promise.set_value();
  }
  promises.clear();
}

// Returns false if there is none.
bool resume_first(std::deque<Promise<void>>& promises) {
  if (promises.empty()) {
    return false;
  }
  promises.front().set_value();
  promises.pop_front();
  run_ready_coroutines();
  return true;
}

}  // namespace

bool WorkScheduler::run_iteration() {
  // The second call runs the deferred tasks before the loop may sleep.
  return (saturation_.is_saturated() && run_work(/*defers_tasks=*/true)) ||
         run_work(/*defers_tasks=*/false);
}

bool WorkScheduler::run_work(bool defers_tasks) {
  are_tasks_deferred_ = defers_tasks;
  bool has_served_requests = serve_requests();
  if (defers_tasks && poll_time_ >= task_deadline_) {
    has_served_requests |= reactor_.run_small_tasks();
    task_deadline_ = poll_time_ + kSaturatedTaskInterval;
  }
  const bool has_background_work = reactor_.has_large_slices()
                                       ? run_batching_turn(has_served_requests)
                                       : run_background_work(has_served_requests);
  last_write_count_ = std::exchange(write_count_, 0);
  return has_served_requests || has_background_work || !yield_promises_.empty();
}

void WorkScheduler::record_poll(TimePoint now) {
  poll_time_ = now;
  complete_promises(yield_promises_);
}

void WorkScheduler::end_idle_period() {
  mark_idle();
  backlog_start_time_ = poll_time_;
}

Future<> WorkScheduler::yield_to_small_writes() {
  if (read_promises_.empty()) {
    if (!is_serving_small_writes()) {
      return Future<>::make_ready();
    }
    read_deadline_ = poll_time_ + kMaxReadDeferral;
  }
  return read_promises_.emplace_back().get_future();
}

void WorkScheduler::record_small_write() {
  ++write_count_;
  small_slice_end_time_ = poll_time_ + kSmallWriteMemory;
}

bool WorkScheduler::serve_requests() {
  // What the poll delivered belongs to older requests than those in the guests' rings.
  bool has_work = run_small_work();
  if (!std::exchange(are_pollers_due_, false)) {
    has_work |= run_batch();
    if (write_count_ > 0) {
      // Completions may have arrived during the system calls that acknowledged these writes.
      are_pollers_due_ = true;
      return true;
    }
  }
  has_work |= reactor_.get_pollers().run_pollers();
  // Messages leave before a batch starts, so that their receivers work in parallel.
  has_work |= run_small_work();
  has_work |= run_batch();
  has_work |= run_deferred_reads();
  if (reactor_.run_blocking_slice()) {
    run_small_work();
    has_work = true;
  }
  return has_work;
}

bool WorkScheduler::run_small_work() {
  const bool has_coroutine = run_ready_coroutines();
  return (!are_tasks_deferred_ && reactor_.run_small_tasks()) || has_coroutine;
}

bool WorkScheduler::run_batch() {
  if (batch_promises_.empty()) {
    return false;
  }
  complete_promises(batch_promises_);
  run_small_work();
  return true;
}

bool WorkScheduler::run_deferred_reads() {
  if (read_promises_.empty()) {
    return false;
  }
  if (!is_serving_small_writes() || poll_time_ >= read_deadline_) {
    complete_promises(read_promises_);
    run_small_work();
  }
  return true;
}

bool WorkScheduler::run_background_work(bool has_served_requests) {
  if (!has_served_requests) {
    mark_idle();
  }
  if (!reactor_.has_background_task() && large_request_promises_.empty()) {
    backlog_start_time_ = poll_time_;
    if (background_promises_.empty()) {
      return false;
    }
  }
  const double share =
      std::chrono::duration<double>(poll_time_ - last_idle_time_) / kEqualShareDelay;
  reactor_.set_small_slices(share < 1 && poll_time_ < small_slice_end_time_);
  if (!has_served_requests) {
    const Duration backlog_duration = poll_time_ - backlog_start_time_;
    const TimePoint end_time =
        poll_time_ + std::min(backlog_duration / kBacklogTurnDivisor, kMaxBacklogTurn);
    while (run_background_slice() && backlog_duration > kMinBacklogDuration &&
           read_boot_clock() < end_time) {
      finish_slice();
    }
    return true;
  }
  TimePoint now = read_boot_clock();
  background_credit_ =
      std::min(kMaxBackgroundCredit,
               background_credit_ + std::chrono::duration_cast<Duration>(
                                        (now - poll_time_) * std::min(share, kMaxBackgroundShare)));
  while (background_credit_ > Duration::zero() && run_background_slice()) {
    finish_slice();
    const TimePoint start_time = std::exchange(now, read_boot_clock());
    background_credit_ -= now - start_time;
  }
  return true;
}

// For a thread that serves no guest's write, and so can afford a longer turn.
bool WorkScheduler::run_batching_turn(bool has_served_requests) {
  saturation_.record_time(poll_time_, reactor_.get_statistics().busy_duration);
  const TimePoint start_time = read_boot_clock();
  if (!run_background_work(has_served_requests)) {
    return false;
  }
  TimePoint now = read_boot_clock();
  while (saturation_.is_saturated() && now < start_time + kSaturatedTurn &&
         run_background_slice()) {
    finish_slice();
    now = read_boot_clock();
  }
  saturation_.record_background_work(now - start_time);
  return true;
}

// Transfers and large requests take turns, and leave every kMaintenanceInterval-th slice to the
// rest.
bool WorkScheduler::run_background_slice() {
  ++slice_count_;
  if (slice_count_ % kMaintenanceInterval == 0 && resume_first(background_promises_)) {
    return true;
  }
  return (slice_count_ % 2 == 0 && resume_first(large_request_promises_)) ||
         reactor_.run_background_slice() || resume_first(large_request_promises_) ||
         resume_first(background_promises_);
}

// Runs what a slice has made ready, which the next one may depend on.
void WorkScheduler::finish_slice() {
  run_small_work();
  run_ready_coroutines();
}

void WorkScheduler::mark_idle() {
  last_idle_time_ = poll_time_;
  background_credit_ = kInitialBackgroundCredit;
}

}  // namespace twinblk
