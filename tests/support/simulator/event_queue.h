#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

#include "base/types.h"

namespace twinblk {

// A priority queue of the simulator's events. A fleet has millions of pending timers, so once the
// heap is large, distant entries wait in unsorted buckets and the heap stays in the CPU cache.
class EventQueue {
 public:
  struct Entry {
    Duration time;
    std::uint64_t number;
    std::size_t event_index;

    auto operator<=>(const Entry&) const = default;
  };

  void push_entry(const Entry& entry) {
    const std::int64_t bucket = entry.time / kBucketDuration;
    if (bucket > last_loaded_bucket_ && (heap_.size() > kSmallHeapSize || !buckets_.empty())) {
      buckets_[bucket].push_back(entry);
    } else {
      push_to_heap(entry);
    }
  }

  // Returns the earliest entry, or null.
  const Entry* find_first_entry() {
    if (!buckets_.empty() &&
        (heap_.empty() || buckets_.begin()->first <= heap_.front().time / kBucketDuration)) {
      const auto bucket = buckets_.extract(buckets_.begin());
      last_loaded_bucket_ = bucket.key();
      for (const Entry& entry : bucket.mapped()) {
        push_to_heap(entry);
      }
    }
    return heap_.empty() ? nullptr : &heap_.front();
  }

  // Removes the entry that find_first_entry() has just returned.
  Entry pop_entry() {
    std::ranges::pop_heap(heap_, std::greater{});
    const Entry entry = heap_.back();
    heap_.pop_back();
    return entry;
  }

 private:
  static constexpr Duration kBucketDuration = std::chrono::milliseconds(2);
  static constexpr std::size_t kSmallHeapSize = 4096;

  void push_to_heap(const Entry& entry) {
    heap_.push_back(entry);
    std::ranges::push_heap(heap_, std::greater{});
  }

  std::vector<Entry> heap_;
  std::map<std::int64_t, std::vector<Entry>> buckets_;
  std::int64_t last_loaded_bucket_ = 0;
};

}  // namespace twinblk
