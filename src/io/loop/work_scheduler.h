#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/future.h"
#include "base/types.h"
#include "io/loop/reactor.h"
#include "io/loop/saturation_detector.h"

namespace twinblk {

// Decides what a UringEventLoop runs between two polls: first small writes, the oldest stage first,
// then reads, then slices of other work. journal/decisions/order-of-work.md has the measurements.
class WorkScheduler {
 public:
  explicit WorkScheduler(Reactor& reactor) : reactor_(reactor) {}

  // Returns true if any work ran or is waiting.
  bool run_iteration();
  // The number of small writes in the last iteration.
  std::uint32_t get_last_write_count() const { return last_write_count_; }

  void record_poll(TimePoint now);
  // The last poll followed a time without any work.
  void end_idle_period();

  // See EventLoop.
  Future<> yield() { return yield_promises_.emplace_back().get_future(); }
  Future<> wait_for_batch() { return batch_promises_.emplace_back().get_future(); }
  Future<> yield_to_requests() { return background_promises_.emplace_back().get_future(); }
  Future<> yield_to_small_requests() { return large_request_promises_.emplace_back().get_future(); }
  Future<> yield_to_small_writes();
  void record_small_write();

 private:
  // These return true if such work ran or is waiting.
  bool run_work(bool defers_tasks);
  bool serve_requests();
  bool run_small_work();
  bool run_batch();
  bool run_deferred_reads();
  bool run_background_work(bool has_served_requests);
  bool run_batching_turn(bool has_served_requests);
  bool run_background_slice();

  void finish_slice();
  void mark_idle();
  bool is_serving_small_writes() const { return write_count_ > 0 || last_write_count_ > 0; }

  Reactor& reactor_;
  TimePoint poll_time_;            // When the last poll ended.
  std::uint32_t write_count_ = 0;  // Small writes of this iteration.
  std::uint32_t last_write_count_ = 0;
  bool are_pollers_due_ = false;  // The last iteration ended before them.
  TimePoint read_deadline_;       // Of the oldest deferred read.
  TimePoint last_idle_time_;      // Of the last poll that found no request.
  TimePoint small_slice_end_time_;
  TimePoint backlog_start_time_;  // Of the last poll after which no large request waited.
  Duration background_credit_{};
  SaturationDetector saturation_;
  bool are_tasks_deferred_ = false;  // Newly scheduled ones wait for task_deadline_.
  TimePoint task_deadline_;
  std::uint64_t slice_count_ = 0;
  std::vector<Promise<void>> yield_promises_;
  std::vector<Promise<void>> batch_promises_;
  std::vector<Promise<void>> read_promises_;
  std::deque<Promise<void>> large_request_promises_;
  std::deque<Promise<void>> background_promises_;
};

}  // namespace twinblk
