#include "app/daemon/threads/worker_thread.h"

#include <pthread.h>

#include <future>

#include "io/loop/reactor.h"

namespace twinblk {
namespace {

Result<std::unique_ptr<UringEventLoop>> prepare_thread(const LoopThread::Options& options) {
  ::pthread_setname_np(::pthread_self(), options.name.c_str());
  if (options.cpus.empty()) {
    move_thread_to_shared_cpus();
  } else {
    RETURN_IF_ERROR(set_thread_cpus(options.cpus));
  }
  auto loop = UringEventLoop::create({.max_poll_duration = options.poll_duration});
  RETURN_IF_ERROR(loop);
  (*loop)->get_reactor()->enable_large_slices();
  return loop;
}

}  // namespace

Result<std::unique_ptr<LoopThread>> LoopThread::start_thread(Options options) {
  auto thread = std::make_unique<LoopThread>();
  std::promise<Result<UringEventLoop*>> started;
  std::future<Result<UringEventLoop*>> started_loop = started.get_future();
  thread->thread_ =
      std::jthread([options = std::move(options), started = std::move(started)]() mutable {
        const auto loop = prepare_thread(options);
        if (!loop.is_ok()) {
          started.set_value(loop.get_status());
          return;
        }
        started.set_value(loop->get());
        (*loop)->run();
      });
  const Result<UringEventLoop*> loop = started_loop.get();
  RETURN_IF_ERROR(loop);
  thread->loop_ = *loop;
  return thread;
}

LoopThread::~LoopThread() {
  if (loop_ != nullptr) {
    loop_->post([loop = loop_] { loop->stop(); });
  }
}

Result<std::unique_ptr<WorkerThread>> WorkerThread::start_thread(UringEventLoop& caller_loop,
                                                                 const std::string& name) {
  Result<std::unique_ptr<LoopThread>> thread = LoopThread::start_thread({.name = name});
  RETURN_IF_ERROR(thread);
  return std::make_unique<WorkerThread>(caller_loop, *std::move(thread));
}

void WorkerThread::send_to_worker(Task task) {
  loop_.post([task = std::move(task)] { task.run(); });
}

void WorkerThread::send_to_caller(Task task) {
  caller_loop_.post([task = std::move(task)] { task.run(); });
}

}  // namespace twinblk
