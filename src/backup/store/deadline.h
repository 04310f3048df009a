#pragma once

#include <atomic>
#include <chrono>
#include <memory>

#include "base/types.h"

namespace twinblk::backup {

// The end of a command's --timeout. Copies share it. Thread-safe.
class Deadline {
 public:
  explicit Deadline(Duration timeout) : timeout_(timeout) { restart_timeout(); }

  Duration get_remaining_time() const {
    return end_time_->load() - std::chrono::steady_clock::now();
  }
  void restart_timeout() { *end_time_ = std::chrono::steady_clock::now() + timeout_; }

 private:
  Duration timeout_;
  std::shared_ptr<std::atomic<TimePoint>> end_time_ = std::make_shared<std::atomic<TimePoint>>();
};

}  // namespace twinblk::backup
