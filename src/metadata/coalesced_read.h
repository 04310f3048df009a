#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/future.h"
#include "base/status.h"

namespace twinblk {

// Lets concurrent callers share one execution of a linearizable read. Each caller gets the status
// of an execution that started after its call, so the read stays linearizable.
class CoalescedRead {
 public:
  explicit CoalescedRead(std::function<Future<Status>()> read) : read_(std::move(read)) {}

  Future<Status> request_read() {
    Future<Status> result = callers_.emplace_back().get_future();
    if (!task_.is_pending()) {
      task_ = serve_callers();
    }
    return result;
  }

 private:
  Future<> serve_callers() {
    while (!callers_.empty()) {
      std::vector<Promise<Status>> callers = std::exchange(callers_, {});
      const Status status = co_await read_();
      for (Promise<Status>& caller : callers) {
        caller.set_value(status);
      }
    }
  }

  std::function<Future<Status>()> read_;
  std::vector<Promise<Status>> callers_;
  Future<> task_;
};

}  // namespace twinblk
