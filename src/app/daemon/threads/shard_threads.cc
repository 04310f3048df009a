#include "app/daemon/threads/shard_threads.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

namespace twinblk {
namespace {

// Stops every loop, including those that register later.
class StopCoordinator {
 public:
  void run_loop(UringEventLoop& loop) {
    std::unique_lock lock(mutex_);
    if (is_stopped_) {
      return;
    }
    loops_.insert(&loop);
    lock.unlock();
    loop.run();
    lock.lock();
    loops_.erase(&loop);
  }

  void stop_loops() {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    for (UringEventLoop* loop : loops_) {
      loop->stop();
    }
  }

 private:
  std::mutex mutex_;
  bool is_stopped_ = false;
  std::set<UringEventLoop*> loops_;
};

Future<Status> stop_after_completion(UringEventLoop& loop, Future<Status> shard) {
  Status status = co_await shard;
  loop.stop();
  co_return status;
}

Status run_shard(StopCoordinator& coordinator, const ShardThreadOptions& options,
                 const ShardMain& shard_main, const ShardStop& shard_stop,
                 std::uint32_t shard_index) {
  if (!options.cpus.empty()) {
    RETURN_IF_ERROR(set_thread_cpus({&options.cpus[shard_index], 1}));
  }
  const auto loop = UringEventLoop::create({.max_poll_duration = options.poll_duration});
  RETURN_IF_ERROR(loop);
  Future<Status> shard = stop_after_completion(**loop, shard_main(**loop, shard_index));
  coordinator.run_loop(**loop);
  if (shard_stop && !shard.is_ready()) {
    (*loop)->run_until_ready(shard_stop(shard_index));
  }
  return shard.is_ready() ? shard.take_value() : Status{};
}

}  // namespace

Status validate_cpu_count(const CpuList& cpus, std::uint32_t shard_count) {
  if (!cpus.empty() && cpus.size() < shard_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cpus lists {} CPUs, but each of shard_count={} needs its own", cpus.size(),
                      shard_count);
  }
  return {};
}

Status run_shard_threads(std::uint32_t shard_count, const ShardThreadOptions& options,
                         const std::function<Status()>& start_services, const ShardMain& shard_main,
                         const ShardStop& shard_stop) {
  RETURN_IF_ERROR(validate_cpu_count(options.cpus, shard_count));
  if (const std::span cpus(options.cpus); !cpus.empty()) {
    const std::size_t pinned_count = shard_count + options.service_thread_count;
    const std::size_t first_shared_index = cpus.size() > pinned_count  ? pinned_count
                                           : cpus.size() > shard_count ? shard_count
                                                                       : 0;
    set_kernel_worker_cpus(
        choose_kernel_worker_cpus(get_shared_cpus(), cpus, pinned_count, shard_count));
    RETURN_IF_ERROR(set_thread_cpus(cpus.subspan(first_shared_index)));
  }
  // The threads inherit the mask, so only sigwait() receives these signals.
  sigset_t stop_signals;
  ::sigemptyset(&stop_signals);
  ::sigaddset(&stop_signals, SIGTERM);
  ::sigaddset(&stop_signals, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  RETURN_IF_ERROR(start_services());

  StopCoordinator coordinator;
  std::vector<Status> statuses(shard_count);
  std::vector<std::jthread> threads;
  threads.reserve(shard_count);
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    threads.emplace_back([&, index] {
      ::pthread_setname_np(::pthread_self(), fmt::format("shard{}", index).c_str());
      statuses[index] = run_shard(coordinator, options, shard_main, shard_stop, index);
      if (!statuses[index].is_ok()) {
        ::kill(::getpid(), SIGTERM);
      }
    });
  }
  int signal_number = 0;
  ::sigwait(&stop_signals, &signal_number);
  spdlog::info("stopping");
  coordinator.stop_loops();
  threads.clear();
  for (const Status& status : statuses) {
    RETURN_IF_ERROR(status);
  }
  return {};
}

}  // namespace twinblk
