#pragma once

#include <grpcpp/support/server_callback.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/future.h"
#include "base/status.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

// The calls that gRPC's threads have handed to the manager's loop. Functions that are posted to the
// loop share ownership, because they can outlive the server.
class CallTable : public std::enable_shared_from_this<CallTable> {
 public:
  using CallId = std::uint64_t;
  using Operation = std::function<Future<Status>()>;
  using Completion = std::function<void(const Status&)>;

  explicit CallTable(UringEventLoop& loop) : loop_(loop) {}

  // These three are called from gRPC's threads.
  CallId allocate_id() { return ++last_call_id_; }
  // Runs `operation` on the loop. Calls `complete` once, when the operation no longer runs.
  void start_call(CallId id, Operation operation, Completion complete);
  // It has no effect before start_call(), or after the completion.
  void cancel_call(CallId id);

  // Called from the loop's thread.
  void close();

 private:
  bool is_open(CallId id);
  Future<> run_call(CallId id, Future<Status> operation);
  void post_finish(CallId id, Status status);
  void finish_call(CallId id, const Status& status);

  UringEventLoop& loop_;
  std::atomic<CallId> last_call_id_ = 0;
  std::mutex mutex_;  // Guards the next two.
  bool is_closed_ = false;
  std::map<CallId, Completion> completions_;
  std::map<CallId, Future<>> tasks_;  // Used only on the loop's thread.
};

// The base of a call's reactor. It deletes itself, and `table` outlives it.
template <typename Reactor>
class CallReactor : public Reactor {
 public:
  explicit CallReactor(CallTable& table) : table_(table), id_(table.allocate_id()) {}

  // The client may already repeat the call on another manager, so this one must not continue.
  void OnCancel() final {  // NOLINT(readability-identifier-naming)
    is_cancelled_ = true;
    table_.cancel_call(id_);
  }
  void OnDone() final { delete this; }  // NOLINT(readability-identifier-naming)

  // Call it from a reaction or from the method's handler, which delay OnDone().
  void start_operation(CallTable::Operation operation, CallTable::Completion complete) {
    table_.start_call(id_, std::move(operation), std::move(complete));
    if (is_cancelled_) {
      table_.cancel_call(id_);
    }
  }

 private:
  CallTable& table_;
  CallTable::CallId id_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace twinblk
