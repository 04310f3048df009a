#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "io/loop/event_loop.h"

namespace twinblk {

enum class CopyCallKind : std::uint8_t { kListing, kGuestRead, kBackground, kRepair };

// Bounds the calls of one kind that all volumes of a shard have in flight to one host's log. The
// others wait here, in order, for as long as that host keeps completing calls. So a queue is never
// taken for a failure, and a cancelled call that was waiting costs the host nothing.
//
// A call that has started occupies the window until it ends, even if its caller has gone. Destroy
// the window after its callers, and before the objects that the calls use.
class CopyCallWindow {
 public:
  // The caller of run_call() keeps it alive.
  struct Call {
    std::uint64_t paid_io_count = 1;
    TimePoint start_time = TimePoint::max();
  };

  CopyCallWindow(EventLoop& loop, CopyCallKind kind);

  static std::uint64_t get_max_paid_io_count(CopyCallKind kind);

  // Returns the Result of the Future that `start_call` returns, or kTimeout if the host stalls.
  template <typename Function>
  auto run_call(Call& call, Function start_call) -> decltype(start_call()) {
    Future<> stall = wait_for_stall(get_stall_timeout());
    Future<Semaphore::Permit> permit = paid_ios_.acquire(call.paid_io_count);
    co_await wait_for_any(permit, stall);
    if (permit.is_ready()) {
      call.start_time = loop_.get_time();
      auto result = track_call(start_call(), permit.take_value());
      co_await wait_for_any(result, stall);
      if (result.is_ready()) {
        co_return result.take_value();
      }
    }
    co_return make_error(ErrorCode::kTimeout, "the log completed no call within timeout_ms={}",
                         get_stall_timeout() / std::chrono::milliseconds(1));
  }

  // The same without a wait and without a timeout. Returns nothing if the window is full.
  template <typename Function>
  auto try_start_call(std::uint64_t paid_io_count, Function start_call)
      -> std::optional<decltype(start_call())> {
    Future<Semaphore::Permit> permit = paid_ios_.acquire(paid_io_count);
    if (!permit.is_ready()) {
      return std::nullopt;
    }
    return track_call(start_call(), permit.take_value());
  }

  // Completes when `call` has been in flight for `timeout`, or waits behind a stall of that length.
  Future<> wait_until_late(const Call& call, Duration timeout);

 private:
  Duration get_stall_timeout() const;
  Future<> wait_for_stall(Duration timeout);

  template <typename T>
  Future<T> track_call(Future<T> operation, Semaphore::Permit permit) {
    Promise<T> promise;
    Future<T> result = promise.get_future();
    calls_.add_task(finish_call(std::move(operation), std::move(permit), std::move(promise)));
    return result;
  }

  template <typename T>
  Future<> finish_call(Future<T> operation, [[maybe_unused]] Semaphore::Permit permit,
                       Promise<T> promise) {
    const TimePoint start_time = loop_.get_time();
    co_await wait_for_any(operation);
    if (operation.get_value().is_ok()) {
      success_time_ = loop_.get_time();
      latency_ = success_time_ - start_time;
    }
    promise.set_value(operation.take_value());
  }

  EventLoop& loop_;
  Semaphore paid_ios_;
  // Of the latest successful call.
  TimePoint success_time_;
  Duration latency_{};
  TaskSet calls_;
};

}  // namespace twinblk
