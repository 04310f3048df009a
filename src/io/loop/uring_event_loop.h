#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "io/loop/event_loop.h"

namespace twinblk {

class Reactor;

struct UringEventLoopOptions {
  // The longest time that the loop polls for I/O after activity before it sleeps; zero disables
  // polling. The loop polls only while events are frequent and its core is free (see
  // journal/decisions/event-loop.md).
  Duration max_poll_duration = std::chrono::microseconds(500);
};

// The production EventLoop. Create, run and destroy it on one thread; only post() and stop() may be
// called from others.
class UringEventLoop final : public EventLoop {
 public:
  static Result<std::unique_ptr<UringEventLoop>> create(const UringEventLoopOptions& options = {});
  ~UringEventLoop() override;

  TimePoint get_time() const override;
  Future<> sleep_until(TimePoint deadline) override;
  Future<> yield() override;
  Future<> wait_for_batch() override;
  Future<> yield_to_requests() override;
  Future<> yield_to_small_requests() override;
  Future<> yield_to_small_writes() override;
  void record_small_write() override;
  std::uint64_t generate_random() override;
  ClusterVersion& get_cluster_version() override { return get_process_cluster_version(); }

  // Calls `function` on the loop's thread, in the order of the calls. Functions that have not run
  // when the loop is destroyed are dropped.
  void post(std::function<void()> function);

  // Runs until stop() is called. A stop() before run() makes it return at once.
  void run();
  // Async-signal-safe.
  void stop();

  // Runs until `future` is ready, regardless of stop(), and returns its value. Must not be called
  // from a coroutine or a posted function.
  template <typename T>
  T run_until_ready(Future<T> future) {
    run_while_pending(future);
    return future.take_value();
  }

  // For the devices and sockets of this component.
  const std::shared_ptr<Reactor>& get_reactor() const { return reactor_; }

 private:
  struct State;

  UringEventLoop(std::shared_ptr<Reactor> reactor, std::unique_ptr<State> state);
  template <typename Predicate>
  void run_until(Predicate is_finished);
  void run_while_pending(const internal::FutureBase& future);

  std::shared_ptr<Reactor> reactor_;
  std::unique_ptr<State> state_;
};

}  // namespace twinblk
