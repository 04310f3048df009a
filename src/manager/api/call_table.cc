#include "manager/api/call_table.h"

#include <vector>

namespace twinblk {
namespace {

// Above the 3,000 attachments of a mass boot.
constexpr std::size_t kMaxCallCount = 10'000;

}  // namespace

void CallTable::start_call(CallId id, Operation operation, Completion complete) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || completions_.size() >= kMaxCallCount) {
    complete(make_error(ErrorCode::kUnavailable, "the manager is stopping or has {} calls",
                        kMaxCallCount));
    return;
  }
  completions_[id] = std::move(complete);
  loop_.post([table = shared_from_this(), id, operation = std::move(operation)] {
    if (table->is_open(id)) {
      table->tasks_[id] = table->run_call(id, operation());
    }
  });
}

void CallTable::cancel_call(CallId id) {
  post_finish(id, Status(ErrorCode::kUnavailable, "cancelled"));
}

void CallTable::close() {
  std::vector<CallId> ids;
  {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    for (const auto& entry : completions_) {
      ids.push_back(entry.first);
    }
  }
  for (const CallId id : ids) {
    finish_call(id, make_error(ErrorCode::kUnavailable, "the manager is stopping"));
  }
  tasks_.clear();
}

bool CallTable::is_open(CallId id) {
  const std::lock_guard lock(mutex_);
  return completions_.contains(id);
}

Future<> CallTable::run_call(CallId id, Future<Status> operation) {
  const Status status = co_await operation;
  post_finish(id, status);
}

void CallTable::post_finish(CallId id, Status status) {
  loop_.post([table = shared_from_this(), id, status = std::move(status)] {
    table->finish_call(id, status);
  });
}

void CallTable::finish_call(CallId id, const Status& status) {
  // The completion releases the request and the response, so the task ends first.
  tasks_.erase(id);
  std::unique_lock lock(mutex_);
  const auto entry = completions_.extract(id);
  lock.unlock();
  if (entry) {
    entry.mapped()(status);
  }
}

}  // namespace twinblk
