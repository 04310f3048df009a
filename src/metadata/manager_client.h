#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/future.h"
#include "base/status.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "metadata/node_journal.h"
#include "metadata/shard_options.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk {

// Calls any one of the managers, from one thread. It starts with a random manager and keeps it
// until a call times out or returns kUnavailable. It must outlive the Futures that it returns.
class ManagerClient {
 public:
  // `journal`, if present, sees every response and outlives this object.
  ManagerClient(EventLoop& loop, RpcClient& rpc_client, std::vector<Endpoint> managers,
                NodeJournal* journal = nullptr);

  // After kUnavailable it sends the request to each other manager within `timeout`, so a request
  // may run more than once. kConflict, kFenced and kFailedPrecondition mean that it had no effect.
  // `request` is consumed before the function returns.
  template <typename Response, typename Request>
  Future<Result<Response>> call(const Request& request, Duration timeout) {
    return call_with_failover<Response, Request>(request, loop_.get_time() + timeout);
  }

  // Retries until the shard is registered, and returns its device generation.
  Future<std::uint64_t> register_shard(ShardOptions shard, proto::NodeRole role,
                                       std::uint64_t format_id, std::uint64_t high_water_mark);

 private:
  template <typename Response, typename Request>
  Future<Result<Response>> call_with_failover(Request request, TimePoint deadline) {
    Status error(ErrorCode::kUnavailable, "no manager is configured");
    const std::size_t first_index = current_index_;
    for (std::size_t attempt = 0; attempt < managers_.size(); ++attempt) {
      const std::size_t index = (first_index + attempt) % managers_.size();
      const CallOptions options{.timeout = deadline - loop_.get_time(),
                                .presents_capability = false};
      BufferList position = journal_ != nullptr ? journal_->encode_position() : BufferList();
      Result<Message<Response>> result = co_await rpc_client_.call<Response>(
          managers_[index], request, options, std::move(position));
      if (result.is_ok() && journal_ != nullptr) {
        const Status status =
            co_await journal_->accept_response(managers_[index], result->body, result->payload);
        if (!status.is_ok()) {
          result = status;
        }
      }
      if (result.is_ok()) {
        if constexpr (std::is_same_v<Response, proto::VolumeView>) {
          rpc_client_.get_capabilities().store_capability(result->body.capability());
        }
        co_return std::move(result->body);
      }
      error = record_failure(index, attempt > 0, result.get_status());
      if (result.get_status().get_code() != ErrorCode::kUnavailable ||
          loop_.get_time() >= deadline) {
        break;
      }
    }
    co_return error;
  }

  // Selects the manager for later calls, and returns the error for the caller.
  Status record_failure(std::size_t index, bool was_sent_before, const Status& error);

  EventLoop& loop_;
  RpcClient& rpc_client_;
  std::vector<Endpoint> managers_;
  NodeJournal* journal_;
  std::size_t current_index_;
};

}  // namespace twinblk
