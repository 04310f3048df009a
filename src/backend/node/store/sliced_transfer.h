#pragma once

#include <absl/container/inlined_vector.h>

#include "backend/node/store/unit_index.h"
#include "qos/device_scheduler.h"

namespace twinblk::stripe {

// Calls `start_slice(pages, deadline)` for consecutive slices of `extents`, and returns all
// results. An extent that would occupy the device for long is divided, and each slice has the slack
// of the first from its own start, so that other requests pass between them. The references outlive
// the Future.
template <typename T, typename Function>
Future<absl::InlinedVector<T, 1>> transfer_slices(EventLoop& loop,
                                                  const qos::DeviceScheduler& scheduler,
                                                  const Extents& extents, TimePoint deadline,
                                                  const Function& start_slice) {
  constexpr std::size_t kMaxActiveCount = 4;
  const Duration slack = deadline - loop.get_time();
  absl::InlinedVector<Future<T>, 1> operations;
  absl::InlinedVector<T, 1> results;
  for (const BlockRange& extent : extents) {
    const bool is_divided = scheduler.should_divide(count_paid_ios(extent.get_size_bytes()));
    for (BlockRange rest = extent; rest.count > 0;) {
      std::uint64_t count = rest.count;
      if (is_divided) {
        if (operations.size() >= kMaxActiveCount) {
          co_await wait_for_any(operations[operations.size() - kMaxActiveCount]);
          deadline = std::max(deadline, loop.get_time() + std::min(slack, 2 * qos::kMaxSlack));
        }
        count = std::min(count, scheduler.get_slice_cost() * kPaidIoBytes / kBlockSize);
      }
      operations.push_back(start_slice(BlockRange{rest.first, count}, deadline));
      rest = {rest.first + count, rest.count - count};
    }
  }
  for (Future<T>& operation : operations) {
    T result = co_await operation;
    results.push_back(std::move(result));
  }
  co_return std::move(results);
}

}  // namespace twinblk::stripe
