#include "io/tls/tls_worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <optional>

#include "io/cpu_affinity.h"
#include "io/net/socket.h"

namespace twinblk {
namespace {

constexpr int kMaxThreadCount = 4;

}  // namespace

struct TlsWorkerPool::Job {
  std::function<Status()> function;
  std::mutex mutex;
  // Guarded by `mutex`. The descriptor is negative once the caller has stopped waiting.
  int event_descriptor = -1;
  std::optional<Status> result;
};

std::shared_ptr<TlsWorkerPool> TlsWorkerPool::get_instance() {
  static std::mutex mutex;
  static std::weak_ptr<TlsWorkerPool> instance;
  const std::lock_guard lock(mutex);
  std::shared_ptr<TlsWorkerPool> pool = instance.lock();
  if (!pool) {
    const cpu_set_t cpus = get_shared_cpus();
    pool = std::make_shared<TlsWorkerPool>(std::clamp(CPU_COUNT(&cpus), 1, kMaxThreadCount));
    instance = pool;
  }
  return pool;
}

TlsWorkerPool::TlsWorkerPool(int thread_count) {
  // The threads inherit this mask, and so never take a signal that another thread waits for.
  sigset_t signals;
  sigset_t previous_signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, &previous_signals);
  for (int index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { run_jobs(); });
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

TlsWorkerPool::~TlsWorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
}

Future<Status> TlsWorkerPool::run_function(std::shared_ptr<Reactor> reactor, Priority priority,
                                           std::function<Status()> function) {
  FileDescriptor descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!descriptor.is_valid()) {
    co_return make_system_error(ErrorCode::kUnavailable, "create", "an eventfd");
  }
  const Result<std::unique_ptr<Socket>> event =
      Socket::create(std::move(reactor), std::move(descriptor));
  CO_RETURN_IF_ERROR(event);
  const auto job = std::make_shared<Job>();
  job->function = std::move(function);
  job->event_descriptor = (*event)->get_descriptor();
  const absl::Cleanup stop_waiting = [&job] {
    const std::lock_guard lock(job->mutex);
    job->event_descriptor = -1;
  };
  {
    const std::lock_guard lock(mutex_);
    queues_[static_cast<std::size_t>(priority)].push_back(job);
  }
  condition_.notify_one();
  co_await (*event)->wait_for_event();
  std::unique_lock lock(job->mutex);
  CHECK(job->result.has_value(), "a TLS worker signalled a job without a result");
  co_return *job->result;
}

void TlsWorkerPool::run_jobs() {
  move_thread_to_shared_cpus();
  pthread_setname_np(pthread_self(), "handshake");
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    auto& queue = queues_[queues_[0].empty() ? 1 : 0];
    if (queue.empty()) {
      condition_.wait(lock);
      continue;
    }
    std::shared_ptr<Job> job = queue.front().lock();
    queue.pop_front();
    lock.unlock();
    if (job) {
      Status result = std::exchange(job->function, nullptr)();
      const std::lock_guard job_lock(job->mutex);
      job->result = std::move(result);
      if (job->event_descriptor >= 0) {
        eventfd_write(job->event_descriptor, 1);
      }
    }
    lock.lock();
  }
}

}  // namespace twinblk
