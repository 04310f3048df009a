#include "daemon/worker_thread.h"

#include <pthread.h>

#include <future>

#include "io/cpu_affinity.h"
#include "io/reactor.h"

namespace twinblk {

Result<std::unique_ptr<WorkerThread>> WorkerThread::start_thread(UringEventLoop& caller_loop,
                                                                 const std::string& name) {
  auto worker = std::make_unique<WorkerThread>(caller_loop);
  std::promise<Result<UringEventLoop*>> started;
  std::future<Result<UringEventLoop*>> started_loop = started.get_future();
  worker->thread_ = std::jthread([name, started = std::move(started)]() mutable {
    ::pthread_setname_np(::pthread_self(), name.c_str());
    move_thread_to_shared_cpus();
    const auto loop = UringEventLoop::create({.max_poll_duration = Duration::zero()});
    if (!loop.is_ok()) {
      started.set_value(loop.get_status());
      return;
    }
    (*loop)->get_reactor()->enable_large_slices();
    started.set_value(loop->get());
    (*loop)->run();
  });
  const Result<UringEventLoop*> loop = started_loop.get();
  RETURN_IF_ERROR(loop);
  worker->loop_ = *loop;
  return worker;
}

WorkerThread::~WorkerThread() {
  if (loop_ != nullptr) {
    loop_->post([loop = loop_] { loop->stop(); });
  }
}

}  // namespace twinblk
