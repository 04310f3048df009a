#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "app/daemon/threads/worker_thread.h"
#include "backend/api/committing_volume.h"
#include "backend/api/thread_assignment.h"
#include "backend/api/threaded_backend.h"

namespace twinblk {

// The threads that do a host's destage and read misses. Each has its own connections to the storage
// nodes, and serves volumes of all shards.
class BackThreads {
 public:
  using BackendFactory = std::function<Result<std::shared_ptr<HostBackend>>(UringEventLoop& loop)>;

  explicit BackThreads(std::uint32_t thread_count) : assignment_(thread_count) {}
  BackThreads(const BackThreads&) = delete;
  BackThreads& operator=(const BackThreads&) = delete;
  ~BackThreads();

  // Call it `thread_count` times before any other method. It blocks until `factory` has run on the
  // new thread.
  Status start_thread(LoopThread::Options options, const BackendFactory& factory);

  // Call it on the thread of `shard_loop`. This object outlives the result.
  std::unique_ptr<HostBackend> connect_shard(UringEventLoop& shard_loop, ShardBackend shard);

  std::size_t get_thread_count() const { return threads_.size(); }
  // Blocks the calling thread. Returns nothing if the back thread does not answer within `timeout`.
  std::optional<Duration> read_busy_duration(std::size_t thread_index, Duration timeout) const;

 private:
  struct Thread {
    std::shared_ptr<HostBackend> backend;  // Belongs to the thread.
    std::unique_ptr<LoopThread> loop_thread;
  };

  ThreadAssignment assignment_;
  std::vector<Thread> threads_;
};

}  // namespace twinblk
