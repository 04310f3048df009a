#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "host/volume/dirty_index.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// Estimates the age of the oldest record that is not destaged, from the commit time of one record
// per sample of the RequestMonitor. Recovered records count from the construction.
class DirtyAgeTracker {
 public:
  explicit DirtyAgeTracker(EventLoop& loop) : loop_(loop), marks_{{Sequence{0}, loop.get_time()}} {}

  // Call after a record was added. It reads the clock only if `sample_count` has changed.
  void record_commit(const DirtyIndex& index, std::uint64_t sample_count) {
    if (std::exchange(sample_count_, sample_count) == sample_count) {
      return;
    }
    marks_.push_back({index.get_committed_sequence(), loop_.get_time()});
    marks_.erase(marks_.begin(), find_oldest_mark(index));
    if (marks_.size() > kMaxMarkCount) {
      for (std::size_t position = 0; position < marks_.size(); position += 2) {
        marks_[position / 2] = marks_[position];
      }
      marks_.resize((marks_.size() + 1) / 2);
    }
  }

  Duration get_age(const DirtyIndex& index) const {
    return index.get_destaged_sequence() == index.get_committed_sequence()
               ? Duration()
               : loop_.get_time() - find_oldest_mark(index)->time;
  }

 private:
  static constexpr std::size_t kMaxMarkCount = 512;

  struct Mark {
    Sequence first_sequence;
    TimePoint time;
  };

  std::vector<Mark>::const_iterator find_oldest_mark(const DirtyIndex& index) const {
    return std::prev(std::ranges::upper_bound(marks_, index.get_destaged_sequence() + 1, {},
                                              &Mark::first_sequence));
  }

  EventLoop& loop_;
  std::vector<Mark> marks_;  // The first one is at or before the oldest dirty record.
  std::uint64_t sample_count_ = UINT64_MAX;
};

}  // namespace twinblk
