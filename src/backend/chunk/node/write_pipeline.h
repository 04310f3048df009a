#pragma once

#include <cstddef>
#include <deque>

#include "base/future.h"
#include "base/status.h"

namespace twinblk::storage {

// Limits the device writes that one coroutine has in flight, so that reads never queue behind more.
class WritePipeline {
 public:
  // Completes when another write may start.
  Future<> add_write(Future<Status> write) {
    writes_.push_back(std::move(write));
    return writes_.size() < kDepth ? Future<>::make_ready() : wait_until_at_most(kDepth - 1);
  }

  // Returns the first error.
  Future<Status> wait_for_all() {
    co_await wait_until_at_most(0);
    co_return first_error_;
  }

 private:
  static constexpr std::size_t kDepth = 64;

  Future<> wait_until_at_most(std::size_t write_count) {
    while (writes_.size() > write_count) {
      const Status status = co_await writes_.front();
      writes_.pop_front();
      first_error_ = first_error_.is_ok() ? status : first_error_;
    }
  }

  std::deque<Future<Status>> writes_;
  Status first_error_;
};

}  // namespace twinblk::storage
