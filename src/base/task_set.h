#pragma once

#include <coroutine>
#include <utility>

#include "base/future.h"

namespace twinblk {

// Owns background coroutines and releases each when it completes. Destruction cancels the rest, so
// declare it after the members that they use.
class TaskSet {
 public:
  TaskSet() = default;
  TaskSet(const TaskSet&) = delete;
  TaskSet& operator=(const TaskSet&) = delete;
  ~TaskSet() { cancel_all(); }

  void add_task(Future<> future) {
    if (!future.is_ready()) {
      await_task(std::move(future));
    }
  }

  bool is_empty() const { return tasks_.empty(); }

  // Must not be called from one of the tasks.
  void cancel_all() {
    while (!tasks_.empty()) {
      std::coroutine_handle<TaskPromise>::from_promise(tasks_.front()).destroy();
    }
  }

 private:
  struct TaskPromise;
  struct Task {
    using promise_type = TaskPromise;
  };
  struct TaskPromise : internal::ListHook, internal::EagerCoroutine {
    TaskPromise(TaskSet& owner, Future<>& /*future*/) { owner.tasks_.push_back(*this); }
    Task get_return_object() { return {}; }
    void return_void() {}
  };

  Task await_task(Future<> future) { co_await future; }

  internal::IntrusiveList<TaskPromise> tasks_;
};

}  // namespace twinblk
