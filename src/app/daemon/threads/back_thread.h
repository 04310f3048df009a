#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "app/daemon/threads/worker_thread.h"
#include "backend/api/committing_volume.h"

namespace twinblk {

// The thread that does the destage and the read misses of several host shards, over one set of
// connections to the storage nodes.
class BackThread {
 public:
  using BackendFactory = std::function<Result<std::shared_ptr<HostBackend>>(UringEventLoop& loop)>;

  // Blocks until `factory` has run on the new thread.
  static Result<std::unique_ptr<BackThread>> start_thread(LoopThread::Options options,
                                                          const BackendFactory& factory);

  explicit BackThread(std::unique_ptr<LoopThread> thread) : thread_(std::move(thread)) {}
  BackThread(const BackThread&) = delete;
  BackThread& operator=(const BackThread&) = delete;
  ~BackThread();

  // Call it on the thread of `shard_loop`. This object outlives the result.
  std::unique_ptr<HostBackend> connect_shard(UringEventLoop& shard_loop);
  // Blocks the calling thread. Returns nothing if the back thread does not answer within `timeout`.
  std::optional<Duration> read_busy_duration(Duration timeout) const;

 private:
  std::shared_ptr<HostBackend> backend_;  // Belongs to the thread.
  std::unique_ptr<LoopThread> thread_;
};

}  // namespace twinblk
