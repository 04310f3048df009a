#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "io/uring_event_loop.h"

namespace twinblk {

// A thread with a sleeping event loop that runs operations for one other loop, the caller's.
// Functions and cancellations reach it in call order.
class WorkerThread {
 public:
  static Result<std::unique_ptr<WorkerThread>> start_thread(UringEventLoop& caller_loop,
                                                            const std::string& name);

  explicit WorkerThread(UringEventLoop& caller_loop) : caller_loop_(caller_loop) {}
  WorkerThread(const WorkerThread&) = delete;
  WorkerThread& operator=(const WorkerThread&) = delete;
  // Runs the functions that were posted, then joins the thread. No call may be outstanding.
  ~WorkerThread();

  // Only the worker thread may use the result, except for post().
  UringEventLoop& get_loop() { return *loop_; }

  // Calls `start` on the worker thread and returns the value of its Future. Destroying the result
  // destroys that Future.
  template <typename T>
  Future<T> call(std::function<Future<T>()> start) {
    const auto state = std::make_shared<CallState<T>>();
    Future<> completed = state->completion.get_future();
    const absl::Cleanup cancel = [&] {
      if (!completed.is_ready()) {
        loop_->post([state] { state->task = {}; });
      }
    };
    loop_->post(
        [this, state, start = std::move(start)] { state->task = forward_result(state, start()); });
    co_await completed;
    co_return std::move(*state->value);
  }

 private:
  template <typename T>
  struct CallState {
    Promise<void> completion;  // Belongs to the caller's thread.
    Future<> task;             // Belongs to the worker thread.
    std::optional<T> value;
  };

  template <typename T>
  Future<> forward_result(std::shared_ptr<CallState<T>> state, Future<T> result) {
    state->value.emplace(co_await result);
    caller_loop_.post([state] { state->completion.set_value(); });
  }

  UringEventLoop& caller_loop_;
  UringEventLoop* loop_ = nullptr;
  std::jthread thread_;
};

// Owns an object that is created, used and destroyed on the worker thread. A function that was
// posted before this owner is destroyed may use the slot.
template <typename Pointer>
class WorkerObject {
 public:
  explicit WorkerObject(WorkerThread& worker) : worker_(worker) {}
  WorkerObject(const WorkerObject&) = delete;
  WorkerObject& operator=(const WorkerObject&) = delete;
  ~WorkerObject() {
    worker_.get_loop().post([slot = std::move(slot_)] { slot->reset(); });
  }

  Pointer* get_slot() const { return slot_.get(); }

 private:
  WorkerThread& worker_;
  std::shared_ptr<Pointer> slot_ = std::make_shared<Pointer>();
};

}  // namespace twinblk
