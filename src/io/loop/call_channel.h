#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/future.h"

namespace twinblk {

// Runs operations of one thread, the caller, on another, the worker. Functions and cancellations
// reach the worker in call order. A subclass is the transport. Its destructor runs the tasks that
// were sent to the worker; no call may be outstanding by then.
class CallChannel {
 public:
  struct Task {
    void run() const { function(object); }

    void (*function)(const std::shared_ptr<void>& object) = nullptr;
    std::shared_ptr<void> object;
  };

  CallChannel() = default;
  CallChannel(const CallChannel&) = delete;
  CallChannel& operator=(const CallChannel&) = delete;
  virtual ~CallChannel() = default;

  // Calls `function` on the worker. Either thread may destroy it.
  template <typename Function>
  void post(Function function) {
    send_to_worker(
        {[](const std::shared_ptr<void>& object) { (*static_cast<Function*>(object.get()))(); },
         std::make_shared<Function>(std::move(function))});
  }

  // Calls `start` on the worker and returns the value of its Future. Destroying the result destroys
  // that Future.
  template <typename T>
  Future<T> call(std::function<Future<T>()> start) {
    const auto state = std::make_shared<Call<T>>(*this, std::move(start));
    Future<> completed = state->completion.get_future();
    const absl::Cleanup cancel = [&] {
      if (!completed.is_ready()) {
        send_to_worker({Call<T>::cancel_operation, state});
      }
    };
    send_to_worker({Call<T>::start_operation, state});
    co_await completed;
    co_return std::move(*state->value);
  }

 protected:
  virtual void send_to_worker(Task task) = 0;
  virtual void send_to_caller(Task task) = 0;

 private:
  template <typename T>
  struct Call {
    Call(CallChannel& owner, std::function<Future<T>()> function)
        : channel(owner), start(std::move(function)) {}

    static Call& get_call(const std::shared_ptr<void>& object) {
      return *static_cast<Call*>(object.get());
    }
    static void start_operation(const std::shared_ptr<void>& object) {
      Call& call = get_call(object);
      call.operation = forward_result(object, std::exchange(call.start, nullptr)());
    }
    static void cancel_operation(const std::shared_ptr<void>& object) {
      get_call(object).operation = {};
    }
    static void complete_call(const std::shared_ptr<void>& object) {
      get_call(object).completion.set_value();
    }
    static Future<> forward_result(std::shared_ptr<void> object, Future<T> result) {
      Call& call = get_call(object);
      call.value.emplace(co_await result);
      call.channel.send_to_caller({complete_call, object});
    }

    CallChannel& channel;
    std::function<Future<T>()> start;
    Promise<void> completion;  // Belongs to the caller.
    Future<> operation;        // Belongs to the worker.
    std::optional<T> value;
  };
};

// Owns an object that is created, used and destroyed on the worker. A function that was posted
// before this owner is destroyed may use the slot.
template <typename Pointer>
class WorkerObject {
 public:
  explicit WorkerObject(CallChannel& channel) : channel_(channel) {}
  WorkerObject(const WorkerObject&) = delete;
  WorkerObject& operator=(const WorkerObject&) = delete;
  ~WorkerObject() {
    channel_.post([slot = std::move(slot_)] { slot->reset(); });
  }

  Pointer* get_slot() const { return slot_.get(); }

 private:
  CallChannel& channel_;
  std::shared_ptr<Pointer> slot_ = std::make_shared<Pointer>();
};

}  // namespace twinblk
