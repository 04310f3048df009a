#include "backend/client/slice_scheduler.h"

namespace twinblk::stripe {
namespace {

// Added to each paid rate, because a slow volume's commits take more slices for each block.
constexpr std::uint64_t kBaseIops = 500;
constexpr std::uint64_t kMaxIops = 1'000'000;
// The virtual time of a slice with a weight of 1. The clock then does not overflow for 40 years.
constexpr Duration kSliceCost = std::chrono::milliseconds(16);

}  // namespace

Future<> SliceScheduler::wait_for_slice(VirtualClock& clock, Duration cost) {
  waiter_added_.notify_all();
  return waiters_.emplace(clock.charge_cost(cost, virtual_time_), Promise<void>())
      ->second.get_future();
}

Future<> SliceScheduler::dispatch_slices() {
  while (true) {
    if (waiters_.empty()) {
      co_await waiter_added_.wait();
    }
    // The previous slice runs meanwhile, so its task competes for this one.
    co_await loop_.yield_to_requests();
    virtual_time_ = waiters_.begin()->first;
    waiters_.begin()->second.set_value();
    waiters_.erase(waiters_.begin());
  }
}

Future<> VolumeLoop::yield_to_requests() {
  if (scheduler_ == nullptr) {
    return loop_.yield_to_requests();
  }
  const std::uint64_t weight = std::min(paid_iops_, kMaxIops) + kBaseIops;
  return scheduler_->wait_for_slice(clock_, kSliceCost / static_cast<std::int64_t>(weight));
}

}  // namespace twinblk::stripe
