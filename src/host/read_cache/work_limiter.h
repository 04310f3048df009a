#pragma once

#include "base/synchronization.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// As cache_cpu_benchmark measures them. The first search of a set waits for main memory.
inline constexpr Duration kLineLookupCost = std::chrono::nanoseconds(250);
inline constexpr Duration kBlockStoreCost = std::chrono::nanoseconds(300);
inline constexpr Duration kRunQueueCost = std::chrono::nanoseconds(500);
inline constexpr Duration kBlockCopyCost = std::chrono::nanoseconds(750);
inline constexpr Duration kSetSweepCost = std::chrono::nanoseconds(2000);

// Limits the CPU time that all background tasks of a cache use between two polls for I/O. Costs are
// estimates, so a simulation makes the same decisions. A task holds a permit while it works:
//
//   if (limiter.is_exhausted()) { co_await limiter.refill_budget(); }
//   ...
//   limiter.charge_cost(estimate);
class WorkLimiter {
 public:
  explicit WorkLimiter(EventLoop& loop) : loop_(loop) {}

  // A task that does not wait for the permit is not in a background slice, and gets no budget.
  Future<Semaphore::Permit> acquire_permit() {
    Future<Semaphore::Permit> permit = permit_.acquire();
    if (permit.is_ready()) {
      budget_ = Duration::zero();
    }
    return permit;
  }
  // True if a step that stores `block_count` blocks belongs in the next slice.
  bool is_exhausted(std::uint64_t block_count = 0) const {
    return budget_ <= static_cast<std::int64_t>(block_count) * kBlockStoreCost;
  }
  void charge_cost(Duration cost) { budget_ -= cost; }

  Future<> refill_budget() {
    budget_ = kBudget;
    return loop_.yield_to_requests();
  }

 private:
  static constexpr Duration kBudget = std::chrono::microseconds(5);

  EventLoop& loop_;
  Semaphore permit_{1};
  Duration budget_{};
};

}  // namespace twinblk
