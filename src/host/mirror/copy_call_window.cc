#include "host/mirror/copy_call_window.h"

namespace twinblk {
namespace {

constexpr Duration kMinStallTimeout = std::chrono::seconds(2);
// A latency sample may span a pause or a partition.
constexpr Duration kMaxStallTimeout = std::chrono::seconds(30);

}  // namespace

CopyCallWindow::CopyCallWindow(EventLoop& loop, CopyCallKind kind)
    : loop_(loop), paid_ios_(get_max_paid_io_count(kind)) {}

// Enough to keep a device busy. A log write can queue behind this many reads.
std::uint64_t CopyCallWindow::get_max_paid_io_count(CopyCallKind kind) {
  return kind == CopyCallKind::kGuestRead ? 64 : 128;
}

Duration CopyCallWindow::get_stall_timeout() const {
  return std::clamp(2 * latency_, kMinStallTimeout, kMaxStallTimeout);
}

Future<> CopyCallWindow::wait_for_stall(Duration timeout) {
  static constexpr Call kWaitingCall;
  return wait_until_late(kWaitingCall, timeout);
}

Future<> CopyCallWindow::wait_until_late(const Call& call, Duration timeout) {
  TimePoint deadline = loop_.get_time() + timeout;
  while (loop_.get_time() < deadline) {
    co_await loop_.sleep_until(deadline);
    deadline = (call.start_time == TimePoint::max() ? success_time_ : call.start_time) + timeout;
  }
}

}  // namespace twinblk
