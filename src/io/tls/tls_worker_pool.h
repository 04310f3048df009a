#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/future.h"
#include "base/status.h"
#include "io/loop/reactor.h"

namespace twinblk {

// Threads on the shared CPUs that run the steps of TLS handshakes, each of which can take
// milliseconds (see journal/decisions/tls-handshakes.md). Any thread may use it.
class TlsWorkerPool {
 public:
  // A handshake that has begun goes first, so that it ends before its peer's timeout.
  enum class Priority : std::uint8_t { kLaterStep, kFirstStep };

  // The pool of this process. Its threads end when the last reference is released.
  static std::shared_ptr<TlsWorkerPool> get_instance();

  explicit TlsWorkerPool(int thread_count);
  TlsWorkerPool(const TlsWorkerPool&) = delete;
  TlsWorkerPool& operator=(const TlsWorkerPool&) = delete;
  ~TlsWorkerPool();

  // Returns the result of `function`. Destroying the Future drops a call that has not started and
  // does not wait for one that has, so `function` must own all that it uses.
  Future<Status> run_function(std::shared_ptr<Reactor> reactor, Priority priority,
                              std::function<Status()> function);

 private:
  struct Job;

  void run_jobs();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::array<std::deque<std::weak_ptr<Job>>, 2> queues_;  // By priority.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace twinblk
