#include "backend/client/client_context.h"

namespace twinblk::stripe {
namespace {

Future<> notify_after_delay(EventLoop& loop, Duration delay, Condition& condition) {
  co_await loop.sleep_for(delay);
  condition.notify_all();
}

}  // namespace

bool StripeClientContext::may_have_congestion(TimePoint now) const {
  // Outlasts the signals in qos::CongestionTable, which gives an unknown shard the path's price.
  constexpr Duration kSignalLifetime = std::chrono::seconds(2);
  return now < congestion_time + kSignalLifetime ||
         congestion.get_congestion(UINT32_MAX, now).price > 0;
}

Future<> StripeClientContext::wait_for_read_tick() {
  if (!read_tick_timer.is_pending()) {
    read_tick_timer = notify_after_delay(loop, kReadTickInterval, read_tick);
  }
  return read_tick.wait();
}

// The median, because no write waits for its slowest drive.
std::uint32_t StripeClientContext::get_slice_page_count(const UnitGroup& group) {
  // Outlasts the gaps between the commits of a volume.
  constexpr Duration kCongestionMemory = std::chrono::seconds(30);
  absl::InlinedVector<std::uint64_t, kMaxDataCount + kMaxParityCount> costs;
  for (const UnitLocation& member : group.get_current_members()) {
    const DriveHistory& history = drives.get_history(member.drive_id);
    const bool is_idle = history.congestion_time + kCongestionMemory < loop.get_time();
    const std::uint64_t cost = history.slice_cost * (is_idle ? qos::kMaxIdleSliceCount : 1);
    costs.push_back(cost == 0 ? qos::kMaxSliceCost : std::min(cost, qos::kMaxSliceCost));
  }
  std::ranges::sort(costs);
  const std::uint64_t link_cost =
      congestion.get_burst_bytes(loop.get_time()) / (costs.size() * kPaidIoBytes);
  const std::uint64_t cost = std::clamp<std::uint64_t>(link_cost, 1, costs[costs.size() / 2]);
  return static_cast<std::uint32_t>(cost * kPaidIoBytes / kBlockSize);
}

}  // namespace twinblk::stripe
