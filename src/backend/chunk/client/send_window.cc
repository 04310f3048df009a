#include "backend/chunk/client/send_window.h"

#include <algorithm>

#include "base/probe.h"

namespace twinblk::backend {
namespace {

using namespace std::chrono_literals;

// The shard then has the next message when it finishes one.
constexpr std::uint64_t kMinPermitCount = 2;
constexpr double kMinLimit = 8;
constexpr double kMaxLimit = 4096;
constexpr double kHeadroomFactor = 4;
// The rate controller keeps a shard's queue shorter, even with syncs of 50 ms, so the window limits
// only what it has not paced yet.
constexpr Duration kMaxGrowthLatency = 1s;
constexpr Duration kMinDecreaseLatency = 2s;
// After this long without a write, the limit says nothing about the shard.
constexpr Duration kIdleTimeout = 5s;

}  // namespace

SendWindow::Permit::~Permit() {
  if (window_ != nullptr) {
    window_->used_cost_ -= cost_;
    --window_->permit_count_;
    window_->grant_permits();
  }
}

Future<SendWindow::Permit> SendWindow::acquire_permit(double cost, TimePoint now) {
  if (now - std::exchange(request_time_, now) > kIdleTimeout && permit_count_ == 0) {
    limit_ = std::min(limit_, kInitialLimit);
  }
  if (has_room(cost)) {
    return Future<Permit>::make_ready(Permit(*this, cost));
  }
  Future<Permit> permit = waiters_.emplace_back(Waiter{cost}).promise.get_future();
  grant_permits();
  return permit;
}

void SendWindow::grant_permits() {
  while (!waiters_.empty()) {
    Waiter& waiter = waiters_.front();
    if (waiter.promise.has_future()) {
      if (permit_count_ >= kMinPermitCount && used_cost_ + waiter.cost > limit_) {
        return;
      }
      waiter.promise.set_value(Permit(*this, waiter.cost));
    }
    waiters_.pop_front();
  }
}

void SendWindow::record_success(double cost, TimePoint send_time, TimePoint now) {
  const Duration latency = now - send_time;
  if (latency < kMaxGrowthLatency) {
    // Growth before the limit is reached leaves room for the next burst.
    if (!waiters_.empty() || kHeadroomFactor * used_cost_ > limit_) {
      limit_ = std::min(limit_ + cost, kMaxLimit);
    }
  } else if (latency >= kMinDecreaseLatency && send_time >= decrease_time_) {
    COUNT_PROBE("backend.send_window_decreased");
    decrease_time_ = now;
    limit_ = std::max(limit_ / 2, kMinLimit);
  }
}

}  // namespace twinblk::backend
