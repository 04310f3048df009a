#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

#include "io/loop/event_loop.h"

namespace twinblk {

// Delays the acknowledgements of one volume's writes during a group snapshot (B9). The writes are
// still admitted, mirrored and committed.
class WritePause {
 public:
  static constexpr Duration kTimeout = std::chrono::milliseconds(15);

  explicit WritePause(EventLoop& loop) : loop_(loop) {}
  WritePause(const WritePause&) = delete;
  WritePause& operator=(const WritePause&) = delete;
  ~WritePause() { release_writes(); }

  // Fails during another pause.
  Status begin_pause(std::uint64_t snapshot_id);
  // Fails unless the pause of `snapshot_id` has lasted until now.
  Status end_pause(std::uint64_t snapshot_id);

  // Acknowledges a committed write, at once or after the pause.
  void complete_write(Promise<Status>& completion) {
    if (snapshot_id_ == 0) [[likely]] {
      completion.set_value(Status());
    } else {
      completions_.push_back(std::move(completion));
    }
  }

 private:
  void release_writes();
  Future<> release_after_timeout();

  EventLoop& loop_;
  std::uint64_t snapshot_id_ = 0;             // Zero while there is no pause.
  std::vector<Promise<Status>> completions_;  // The frontends bound their count.
  Future<> timer_;
};

}  // namespace twinblk
