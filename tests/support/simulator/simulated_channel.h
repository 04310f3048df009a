#pragma once

#include <deque>

#include "io/loop/call_channel.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// Models two threads of a process on its one loop. A hand-off takes one poll.
class SimulatedChannel final : public CallChannel {
 public:
  explicit SimulatedChannel(EventLoop& loop) : loop_(loop) {}
  ~SimulatedChannel() override { run_tasks(); }

 private:
  void send_to_worker(Task task) override { add_task(std::move(task)); }
  void send_to_caller(Task task) override { add_task(std::move(task)); }

  void add_task(Task task) {
    tasks_.push_back(std::move(task));
    if (!delivery_.is_pending()) {
      delivery_ = deliver_tasks();
    }
  }

  void run_tasks() {
    for (const Task& task : std::exchange(tasks_, {})) {
      task.run();
    }
  }

  Future<> deliver_tasks() {
    while (!tasks_.empty()) {
      co_await loop_.yield();
      run_tasks();
    }
  }

  EventLoop& loop_;
  std::deque<Task> tasks_;
  Future<> delivery_;
};

}  // namespace twinblk
