#include "app/daemon/threads/back_thread.h"

#include <future>

#include "app/daemon/threads/ring_channel.h"
#include "io/loop/reactor.h"

namespace twinblk {

Status BackThreads::start_thread(LoopThread::Options options, const BackendFactory& factory) {
  Result<std::unique_ptr<LoopThread>> thread = LoopThread::start_thread(std::move(options));
  RETURN_IF_ERROR(thread);
  UringEventLoop& loop = (*thread)->get_loop();
  const auto created = std::make_shared<std::promise<Result<std::shared_ptr<HostBackend>>>>();
  auto creation = created->get_future();
  loop.post([&, created] { created->set_value(factory(loop)); });
  Result<std::shared_ptr<HostBackend>> backend = creation.get();
  RETURN_IF_ERROR(backend);
  threads_.push_back({*std::move(backend), *std::move(thread)});
  return {};
}

BackThreads::~BackThreads() {
  for (Thread& thread : threads_) {
    thread.loop_thread->get_loop().post([&thread] { thread.backend.reset(); });
  }
}

std::unique_ptr<HostBackend> BackThreads::connect_shard(UringEventLoop& shard_loop,
                                                        ShardBackend shard) {
  std::vector<BackThreadLink> links;
  links.reserve(threads_.size());
  for (const Thread& thread : threads_) {
    links.push_back(
        {create_ring_channel(shard_loop, thread.loop_thread->get_loop()), thread.backend.get()});
  }
  return create_threaded_backend(std::move(links), assignment_, shard);
}

std::optional<Duration> BackThreads::read_busy_duration(std::size_t thread_index,
                                                        Duration timeout) const {
  const auto promise = std::make_shared<std::promise<Duration>>();
  std::future<Duration> duration = promise->get_future();
  UringEventLoop& loop = threads_[thread_index].loop_thread->get_loop();
  loop.post(
      [&loop, promise] { promise->set_value(loop.get_reactor()->get_statistics().busy_duration); });
  return duration.wait_for(timeout) == std::future_status::ready ? std::optional(duration.get())
                                                                 : std::nullopt;
}

}  // namespace twinblk
