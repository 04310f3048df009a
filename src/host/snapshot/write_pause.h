#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/synchronization.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// Delays the acknowledgements of one volume's writes during a group snapshot (B9), and the reads of
// their blocks. The writes are still admitted, mirrored and committed.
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

  void record_commit(BlockRange range) {
    if (snapshot_id_ != 0) [[unlikely]] {
      written_ranges_.push_back(range);
    }
  }
  // True if data that was read from `range` before now must not be returned yet.
  bool has_write_in(BlockRange range) const {
    return std::ranges::any_of(written_ranges_, std::bind_front(&BlockRange::overlaps, range));
  }
  Future<> wait_for_release() { return released_.wait(); }

 private:
  void release_writes();
  Future<> release_after_timeout();

  EventLoop& loop_;
  std::uint64_t snapshot_id_ = 0;             // Zero while there is no pause.
  std::vector<Promise<Status>> completions_;  // The frontends bound their count.
  std::vector<BlockRange> written_ranges_;    // Since the pause began.
  Condition released_;
  Future<> timer_;
};

}  // namespace twinblk
