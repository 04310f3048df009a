#include "qos/admission/read_window.h"

#include <algorithm>
#include <utility>

#include "base/paid_io.h"

namespace twinblk {
namespace {

// A small read's cost is mostly that of the request. With 8 KiB, too few are in flight to be served
// in batches, and a saturated CPU delivers under 90% of its peak.
constexpr std::uint64_t kMinCostBytes = 5 * kKiB;
// For each paid I/O of a remote read. The smallest window then holds 51 of them.
constexpr std::uint64_t kRemoteCostBytes = kMinCostBytes / 2;

}  // namespace

ReadWindow::Permit::Permit(ReadWindow& window, std::uint64_t cost_bytes)
    : window_(&window), cost_bytes_(cost_bytes) {
  window.used_bytes_ += cost_bytes;
  window.permits_.push_back(*this);
}

ReadWindow::Permit::~Permit() {
  if (is_linked()) {
    window_->remote_bytes_ -= remote_cost_bytes_;
    window_->release_bytes(cost_bytes_);
  }
}

void ReadWindow::Permit::mark_remote() {
  remote_cost_bytes_ = count_paid_ios(cost_bytes_) * kRemoteCostBytes;
  window_->remote_bytes_ += remote_cost_bytes_;
  window_->release_bytes(std::exchange(cost_bytes_, 0));
}

void ReadWindow::release_bytes(std::uint64_t cost_bytes) {
  released_bytes_ += cost_bytes;
  if ((cost_bytes > 0 || !waiters_.empty()) && !release_.is_pending()) {
    release_ = release_after_turn();
  }
}

std::optional<TimePoint> ReadWindow::find_delay(std::uint64_t cost_bytes, TimePoint now) {
  const auto time = share_.find_delay(cost_bytes, /*is_write=*/false, used_bytes_, now);
  // Whether this read is remote is known only once it has started.
  return time ? time : share_.find_delay(/*size_bytes=*/0, /*is_write=*/false, remote_bytes_, now);
}

Future<ReadWindow::Permit> ReadWindow::acquire_permit(std::uint64_t size_bytes, TimePoint now) {
  const std::uint64_t cost_bytes = std::max(size_bytes, kMinCostBytes);
  if (waiters_.empty() && !find_delay(cost_bytes, now)) {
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
    if (const auto time = find_delay(waiter.cost_bytes, now)) {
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
  do {
    co_await loop_.yield_to_small_requests();
    used_bytes_ -= std::exchange(released_bytes_, 0);
    grant_permits();
  } while (released_bytes_ > 0);
}

}  // namespace twinblk
