#pragma once

#include <absl/container/btree_map.h>

#include "base/synchronization.h"
#include "base/virtual_clock.h"
#include "io/loop/event_loop.h"

namespace twinblk::stripe {

// Divides one thread's background slices among its volumes by their paid rates, with start-time
// fair queueing. In the loop's own FIFO order each waiting task gets an equal share, so a saturated
// thread would starve its busiest volume (journal/decisions/back-thread.md).
class SliceScheduler {
 public:
  explicit SliceScheduler(EventLoop& loop) : loop_(loop), dispatcher_(dispatch_slices()) {}

  // Charges `cost` to `clock`, and completes when that slice may run.
  Future<> wait_for_slice(VirtualClock& clock, Duration cost);

 private:
  Future<> dispatch_slices();

  EventLoop& loop_;
  TimePoint virtual_time_;                                  // The start of the last slice that ran.
  absl::btree_multimap<TimePoint, Promise<void>> waiters_;  // By virtual start time.
  Condition waiter_added_;
  Future<> dispatcher_;
};

// One volume's view of its thread's loop. Only yield_to_requests() differs.
class VolumeLoop final : public EventLoop {
 public:
  // The arguments outlive it. `scheduler` may be null.
  VolumeLoop(EventLoop& loop, SliceScheduler* scheduler) : loop_(loop), scheduler_(scheduler) {}

  void set_paid_iops(std::uint64_t paid_iops) { paid_iops_ = paid_iops; }

  Future<> yield_to_requests() override;

  TimePoint get_time() const override { return loop_.get_time(); }
  Future<> sleep_until(TimePoint deadline) override { return loop_.sleep_until(deadline); }
  Future<> yield() override { return loop_.yield(); }
  Future<> wait_for_batch() override { return loop_.wait_for_batch(); }
  Future<> yield_to_small_requests() override { return loop_.yield_to_small_requests(); }
  Future<> yield_to_small_writes() override { return loop_.yield_to_small_writes(); }
  void record_small_write() override { loop_.record_small_write(); }
  std::uint64_t generate_random() override { return loop_.generate_random(); }
  ClusterVersion& get_cluster_version() override { return loop_.get_cluster_version(); }

 private:
  EventLoop& loop_;
  SliceScheduler* scheduler_;
  std::uint64_t paid_iops_ = 0;
  VirtualClock clock_;
};

}  // namespace twinblk::stripe
