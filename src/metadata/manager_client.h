#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/future.h"
#include "base/status.h"
#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"
#include "metadata/coalesced_read.h"
#include "metadata/replica/node_journal.h"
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
  // It waits up to `timeout` until few enough earlier calls are outstanding, and `timeout` then
  // starts again; a call that was sent just before its deadline would only add to an overload.
  // `request` is consumed before the function returns.
  template <typename Response, typename Request>
  Future<Result<Response>> call(const Request& request, Duration timeout) {
    return call_with_failover<Response, Request>(request, timeout);
  }

  // For a caller whose answer lacks what another manager may know.
  void select_next_manager() { current_index_ = (current_index_ + 1) % managers_.size(); }

  // Requires a journal.
  NodeJournal& get_journal() const { return *journal_; }

  // Retries until the shard is registered. Fails only with kAlreadyExists; see ShardRegistration.
  Future<Result<proto::RegisterShardResponse>> register_shard(ShardOptions shard,
                                                              proto::NodeRole role,
                                                              std::uint64_t format_id,
                                                              std::uint64_t high_water_mark);

 private:
  template <typename Response, typename Request>
  Future<Result<Response>> call_with_failover(Request request, Duration timeout) {
    Status error(ErrorCode::kUnavailable, "no manager is configured");
    if (is_call_window_full()) {
      Future<> timer = loop_.sleep_for(timeout);
      while (is_call_window_full()) {
        if (timer.is_ready()) {
          co_return make_error(ErrorCode::kTimeout,
                               "earlier calls to the managers did not end within timeout_ms={}",
                               timeout / std::chrono::milliseconds(1));
        }
        Future<> ended = call_ended_.wait();
        co_await wait_for_any(ended, timer);
      }
    }
    ++outstanding_count_;
    const absl::Cleanup end_call = [this] {
      --outstanding_count_;
      call_ended_.notify_all();
    };
    const TimePoint deadline = loop_.get_time() + timeout;
    const std::size_t first_index = current_index_;
    for (std::size_t attempt = 0; attempt < managers_.size(); ++attempt) {
      const std::size_t index = (first_index + attempt) % managers_.size();
      const CallOptions options{.timeout = deadline - loop_.get_time(),
                                .presents_capability = false};
      BufferList position = journal_ != nullptr ? journal_->encode_position() : BufferList();
      Future<Result<Message<Response>>> call =
          rpc_client_.call<Response>(managers_[index], request, options, std::move(position));
      Future<> silence = wait_for_silence(index);
      co_await wait_for_any(call, silence);
      silence = {};
      Result<Message<Response>> result =
          call.is_ready() ? call.take_value() : make_silence_error(index);
      call = {};
      if (result.is_ok()) {
        response_times_[index] = loop_.get_time();
        call_window_ = std::min(call_window_ + 1 / call_window_, kMaxCallWindow);
      } else if (result.get_status().get_code() == ErrorCode::kTimeout) {
        call_window_ = std::max(call_window_ / 2, 1.0);
      }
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

  bool is_call_window_full() const { return outstanding_count_ + 1 > call_window_; }
  // Completes if the manager does not answer a ping while a call is outstanding. That tells a
  // machine without power from a slow etcd long before the call's timeout.
  Future<> wait_for_silence(std::size_t index);
  Future<Status> ping_manager(std::size_t index);
  Status make_silence_error(std::size_t index) const;
  // Selects the manager for later calls, and returns the error for the caller.
  Status record_failure(std::size_t index, bool was_sent_before, const Status& error);

  EventLoop& loop_;
  RpcClient& rpc_client_;
  std::vector<Endpoint> managers_;
  NodeJournal* journal_;
  std::size_t current_index_;
  // When a fleet restarts, the backlog waits on the hosts instead of expiring in the managers.
  // A timeout halves the number of calls that may be outstanding, and responses restore it.
  static constexpr double kMaxCallWindow = 8;
  double call_window_ = kMaxCallWindow;
  int outstanding_count_ = 0;
  Condition call_ended_;
  // By manager. The outstanding calls share their pings.
  std::vector<TimePoint> response_times_;
  std::vector<TimePoint> silence_times_;
  std::deque<CoalescedRead> pings_;
};

}  // namespace twinblk
