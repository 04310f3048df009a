#include "app/daemon/threads/back_thread.h"

#include <future>

#include "app/daemon/threads/ring_channel.h"
#include "backend/api/threaded_backend.h"
#include "io/loop/reactor.h"

namespace twinblk {

Result<std::unique_ptr<BackThread>> BackThread::start_thread(LoopThread::Options options,
                                                             const BackendFactory& factory) {
  Result<std::unique_ptr<LoopThread>> thread = LoopThread::start_thread(std::move(options));
  RETURN_IF_ERROR(thread);
  UringEventLoop& loop = (*thread)->get_loop();
  auto back_thread = std::make_unique<BackThread>(*std::move(thread));
  const auto created = std::make_shared<std::promise<Status>>();
  std::future<Status> creation = created->get_future();
  loop.post([&, created] {
    Result<std::shared_ptr<HostBackend>> backend = factory(loop);
    const Status status = backend.get_status();
    if (status.is_ok()) {
      back_thread->backend_ = *std::move(backend);
    }
    created->set_value(status);
  });
  const Status status = creation.get();
  RETURN_IF_ERROR(status);
  return back_thread;
}

BackThread::~BackThread() {
  thread_->get_loop().post([this] { backend_.reset(); });
}

std::unique_ptr<HostBackend> BackThread::connect_shard(UringEventLoop& shard_loop) {
  return create_threaded_backend(create_ring_channel(shard_loop, thread_->get_loop()), *backend_);
}

std::optional<Duration> BackThread::read_busy_duration(Duration timeout) const {
  const auto promise = std::make_shared<std::promise<Duration>>();
  std::future<Duration> duration = promise->get_future();
  UringEventLoop& loop = thread_->get_loop();
  loop.post(
      [&loop, promise] { promise->set_value(loop.get_reactor()->get_statistics().busy_duration); });
  return duration.wait_for(timeout) == std::future_status::ready ? std::optional(duration.get())
                                                                 : std::nullopt;
}

}  // namespace twinblk
