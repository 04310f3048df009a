#pragma once

#include <cstdint>

#include "base/cluster_version.h"
#include "base/future.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk {

// The clock, scheduler and random source of one thread. It outlives every object that uses it.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // The current monotonic time, which also advances while the process is paused or the machine is
  // suspended. It is never cached, because lease checks depend on it.
  virtual TimePoint get_time() const = 0;

  // Destroying the returned Future cancels the timer.
  virtual Future<> sleep_until(TimePoint deadline) = 0;

  // Completes after the coroutines that are ready have run, queued stream data was submitted and
  // I/O was polled once.
  virtual Future<> yield() = 0;

  // As yield(), but need not wait for a poll. Use it to batch the requests that have arrived.
  virtual Future<> wait_for_batch() { return yield(); }

  // Divides background work into slices, each of which should take about 10 microseconds. One slice
  // runs at a time, when no request is waiting. A saturated loop gives them a share of its time.
  virtual Future<> yield_to_requests() { return yield(); }

  // The same for a large request, which a guest waits for. Its slices have precedence.
  virtual Future<> yield_to_small_requests() { return yield(); }

  // For a read: it is ready unless the loop is serving small writes. It then completes when they
  // pause, or after a bounded time.
  virtual Future<> yield_to_small_writes() { return Future<>::make_ready(); }

  // Reports a small write. For a while, bulk transfers then use smaller slices, which costs them
  // throughput.
  virtual void record_small_write() {}

  virtual std::uint64_t generate_random() = 0;

  // Of the process that this loop belongs to.
  virtual ClusterVersion& get_cluster_version() = 0;

  Future<> sleep_for(Duration duration) { return sleep_until(get_time() + duration); }
};

// Returns the operation's Status or Result, or cancels it and returns kTimeout.
template <typename T>
Future<T> limit_duration(EventLoop& loop, Duration timeout, Future<T> operation) {
  Future<> timer = loop.sleep_for(timeout);
  co_await wait_for_any(operation, timer);
  if (operation.is_ready()) {
    co_return operation.take_value();
  }
  co_return make_error(ErrorCode::kTimeout, "no result within timeout_ms={}",
                       timeout / std::chrono::milliseconds(1));
}

// Completes when `event` does or after `timeout`, whichever is first.
inline Future<> wait_at_most(EventLoop& loop, Duration timeout, Future<> event) {
  Future<> timer = loop.sleep_for(timeout);
  co_await wait_for_any(event, timer);
}

}  // namespace twinblk
