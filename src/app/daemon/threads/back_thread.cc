#include "app/daemon/threads/back_thread.h"

#include <future>

#include "app/daemon/threads/ring_channel.h"
#include "backend/api/threaded_backend.h"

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

}  // namespace twinblk
