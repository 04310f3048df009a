#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "host/mirror/append_frame.h"
#include "host/mirror/copy_client.h"
#include "rpc/client_connection.h"

namespace twinblk {

// Sends the records of an open fragment to one of its copies, local or remote. It has no timeouts
// for appends; the FragmentWriter watches their progress.
class CopyAppender {
 public:
  // One append in progress. Destruction abandons it.
  struct Attempt {
    Future<Status> result;
    std::optional<rpc::StatusCall> call;
  };
  struct Route {
    Channel channel = Channel::kSmallWrites;
    std::uint64_t stage_id = 0;
  };

  CopyAppender(const CopyClient& client, proto::Copy copy, Epoch epoch);

  const proto::Copy& get_copy() const { return copy_; }
  bool is_local() const { return is_local_; }

  // Replaces the attempt's earlier append. Call finish_append() once its result is ready.
  void start_append(Attempt& attempt, Sequence sequence, const RecordHeader& header,
                    const BlockData& data, Route route, TimePoint now);
  Status finish_append(Attempt& attempt, Sequence sequence);
  // When the copy last completed an append of any volume in the queue that `attempt` waits in.
  TimePoint get_progress_time(const Attempt& attempt) const;

  // Transfers data for an append with this route's stage id. The local copy needs none.
  Future<Status> stage_data(const BlockData& data, Route route);

 private:
  Result<rpc::ClientConnection*> get_connection(Channel channel);

  const CopyClient& client_;
  proto::Copy copy_;
  Epoch epoch_;
  bool is_local_;
  std::shared_ptr<rpc::ClientConnection> connection_;  // Of the last remote append.
  Channel connection_channel_ = Channel::kSmallWrites;
};

}  // namespace twinblk
