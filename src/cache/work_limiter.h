#pragma once

#include "base/synchronization.h"
#include "io/event_loop.h"

namespace twinblk {

// As cache_cpu_benchmark measures them. The first search of a set waits for main memory.
inline constexpr Duration kLineLookupCost = std::chrono::nanoseconds(1000);
inline constexpr Duration kBlockLookupCost = std::chrono::nanoseconds(200);
inline constexpr Duration kBlockCopyCost = std::chrono::nanoseconds(1000);
inline constexpr Duration kSetSweepCost = std::chrono::nanoseconds(3000);

// Limits the CPU time that all background tasks of a cache use between two polls for I/O. Costs are
// estimates, so a simulation makes the same decisions. A task holds a permit while it works:
//
//   if (limiter.is_exhausted()) { co_await limiter.refill_budget(); }
//   ...
//   limiter.charge_cost(estimate);
class WorkLimiter {
 public:
  explicit WorkLimiter(EventLoop& loop) : loop_(loop) {}

  Future<Semaphore::Permit> acquire_permit() { return permit_.acquire(); }
  bool is_exhausted() const { return budget_ <= Duration::zero(); }
  void charge_cost(Duration cost) { budget_ -= cost; }

  Future<> refill_budget() {
    budget_ = kBudget;
    return loop_.yield_to_requests();
  }

 private:
  static constexpr Duration kBudget = std::chrono::microseconds(7);

  EventLoop& loop_;
  Semaphore permit_{1};
  Duration budget_ = kBudget;
};

}  // namespace twinblk
