#include "qos/admission/read_window.h"

#include <algorithm>
#include <utility>

namespace twinblk {
namespace {

// A small read's cost is mostly that of the request. With 8 KiB, too few are in flight to be served
// in batches, and a saturated CPU delivers under 90% of its peak.
constexpr std::uint64_t kMinCostBytes = 5 * kKiB;

}  // namespace

ReadWindow::Permit::Permit(ReadWindow& window, std::uint64_t cost_bytes)
    : window_(&window), cost_bytes_(cost_bytes) {
  window.used_bytes_ += cost_bytes;
  window.permits_.push_back(*this);
}

ReadWindow::Permit::~Permit() {
  if (is_linked()) {
    window_->released_bytes_ += cost_bytes_;
    if (!window_->release_.is_pending()) {
      window_->release_ = window_->release_after_turn();
    }
  }
}

Future<ReadWindow::Permit> ReadWindow::acquire_permit(std::uint64_t size_bytes, TimePoint now) {
  const std::uint64_t cost_bytes = std::max(size_bytes, kMinCostBytes);
  if (waiters_.empty() && !share_.find_delay(cost_bytes, /*is_write=*/false, used_bytes_, now)) {
    share_.clear_delay(/*is_write=*/false);
    share_.record_admission(cost_bytes, now);
    return Future<Permit>::make_ready(Permit(*this, cost_bytes));
  }
  Future<Permit> permit = waiters_.emplace_back(Waiter{cost_bytes}).promise.get_future();
  if (!timer_.is_pending()) {
    timer_ = grant_permits_later();
  }
  return permit;
}

std::optional<TimePoint> ReadWindow::grant_permits() {
  for (; !waiters_.empty(); waiters_.pop_front()) {
    Waiter& waiter = waiters_.front();
    if (!waiter.promise.has_future()) {
      continue;
    }
    const TimePoint now = loop_.get_time();
    if (const auto time =
            share_.find_delay(waiter.cost_bytes, /*is_write=*/false, used_bytes_, now)) {
      return time;
    }
    share_.record_admission(waiter.cost_bytes, now);
    waiter.promise.set_value(Permit(*this, waiter.cost_bytes));
  }
  return std::nullopt;
}

Future<> ReadWindow::grant_permits_later() {
  while (const std::optional<TimePoint> time = grant_permits()) {
    co_await loop_.sleep_until(*time);
  }
}

Future<> ReadWindow::release_after_turn() {
  while (released_bytes_ > 0) {
    co_await loop_.yield_to_small_requests();
    used_bytes_ -= std::exchange(released_bytes_, 0);
    grant_permits();
  }
}

}  // namespace twinblk
