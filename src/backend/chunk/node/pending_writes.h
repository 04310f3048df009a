#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <optional>

#include "base/task_set.h"
#include "io/loop/event_loop.h"
#include "proto/storage.pb.h"

namespace twinblk::storage {

// The hosts' writes in a shard's commit queue. It keeps the shard from executing a repeated write
// twice, and one that its host no longer waits for at all.
class PendingWrites {
 public:
  using MapVersionCheck = std::function<bool(std::uint64_t map_version)>;

  explicit PendingWrites(EventLoop& loop) : loop_(loop) {}

  // Cancels the writes of the volume's earlier batches. If a write of the same extents is pending
  // and `is_admitted` accepts its map version, `request` takes it over and this returns its result.
  std::optional<Future<Status>> take_over_write(const proto::WriteBlocksRequest& request,
                                                const MapVersionCheck& is_admitted);
  // Returns the result of `commit`, or destroys it once the write is abandoned.
  Future<Status> add_write(proto::WriteBlocksRequest request, Future<Status> commit);

 private:
  struct Write {
    proto::WriteBlocksRequest request;
    TimePoint deadline;
    Promise<Status> result;  // Of the latest request.
    Promise<void> cancellation;
  };

  TimePoint compute_deadline(const proto::WriteBlocksRequest& request) const;
  Future<> track_write(Write write, Future<Status> commit);

  EventLoop& loop_;
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<Write*, 2>> writes_;  // By volume id.
  TaskSet tasks_;
};

}  // namespace twinblk::storage
