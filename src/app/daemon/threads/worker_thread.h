#pragma once

#include <memory>
#include <string>
#include <thread>

#include "io/cpu_affinity.h"
#include "io/loop/call_channel.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

// A thread that runs an event loop and does no work for guests directly.
class LoopThread {
 public:
  struct Options {
    std::string name;
    Duration poll_duration{};
    CpuList cpus;  // If it is empty, the thread runs on the shared CPUs.
  };

  static Result<std::unique_ptr<LoopThread>> start_thread(Options options);

  LoopThread() = default;
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  // Runs the functions that were posted, then joins the thread.
  ~LoopThread();

  // Only this thread may use the result, except for post().
  UringEventLoop& get_loop() { return *loop_; }

 private:
  UringEventLoop* loop_ = nullptr;
  std::jthread thread_;
};

// A sleeping thread for one caller. Each hand-off is a system call.
class WorkerThread final : public CallChannel {
 public:
  static Result<std::unique_ptr<WorkerThread>> start_thread(UringEventLoop& caller_loop,
                                                            const std::string& name);

  WorkerThread(UringEventLoop& caller_loop, std::unique_ptr<LoopThread> thread)
      : caller_loop_(caller_loop), loop_(thread->get_loop()), thread_(std::move(thread)) {}
  ~WorkerThread() override { thread_.reset(); }

  // Only the worker thread may use the result, except for post().
  UringEventLoop& get_loop() { return loop_; }

 private:
  void send_to_worker(Task task) override;
  void send_to_caller(Task task) override;

  UringEventLoop& caller_loop_;
  UringEventLoop& loop_;
  std::unique_ptr<LoopThread> thread_;
};

}  // namespace twinblk
