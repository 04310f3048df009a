#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "host/read_cache/ghost_lists.h"

namespace twinblk {

// A line is the aligned run of volume blocks that shares a tag and a set.
inline constexpr std::uint32_t kLineBlockCount = 16;
inline constexpr std::uint32_t kMaxWayCount = 256;

// The entries of up to kMaxWayCount cached blocks and their replacement order: S3-FIFO, with a
// third queue for streams and a clock hand in place of each queue. An entry's way determines its
// device offset, so entries hold no address and no links. journal/decisions/read-cache.md has the
// alternatives.
class CacheSet {
 public:
  // New blocks enter the stream queue if they are sequential, and otherwise the probation queue.
  // Blocks that are read twice move to the main queue.
  enum class Queue : std::uint8_t { kStream, kProbation, kMain };
  static constexpr std::size_t kQueueCount = 3;
  using PromotionCallback = absl::FunctionRef<void(std::uint32_t way, Queue previous_queue)>;

  // A queue gives up entries while it has more than its target.
  struct Targets {
    std::uint32_t stream_count = 0;
    std::uint32_t unread_stream_count = 0;  // Applies if its oldest entry was not read yet.
    std::uint32_t probation_count = 0;
  };

  struct Key {
    std::uint32_t tag = 0;  // Zero marks a free way.
    std::uint32_t line_offset = 0;
  };

  // An entry as it is saved. docs/reference/formats/saved-cache.md has the bits of `state`.
  struct Entry {
    std::uint32_t way = 0;
    std::uint32_t tag = 0;
    std::uint32_t checksum = 0;
    std::uint8_t state = 0;
  };

  static constexpr std::uint64_t kEntrySizeBytes = 9;
  static constexpr std::uint64_t kMaxHeapSizeBytes =
      kMaxWayCount * kEntrySizeBytes + sizeof(GhostLists);

  // Ways at or above this count are free.
  std::uint32_t get_allocated_way_count() const { return line_capacity_ * kLineBlockCount; }
  std::uint32_t get_entry_count() const { return entry_count_; }
  std::uint32_t get_probation_count() const { return entry_count_ - stream_count_ - main_count_; }
  std::uint32_t get_stream_count() const { return stream_count_; }
  bool has_evicted() const { return ghosts_ != nullptr; }
  std::uint64_t get_heap_size_bytes() const;

  // These start loading what a search reads, and what an insertion also reads.
  void prefetch_keys() const;
  void prefetch_ghosts() const;

  // Returns the first way at or above `first_way` that has `tag`, or get_allocated_way_count().
  std::uint32_t find_tag(std::uint32_t tag, std::uint32_t first_way) const;

  Key get_key(std::uint32_t way) const { return {words_[way], states_[way].line_offset}; }
  Queue get_queue(std::uint32_t way) const { return states_[way].queue; }
  std::uint32_t get_checksum(std::uint32_t way) const {
    return words_[get_allocated_way_count() + way];
  }
  void set_checksum(std::uint32_t way, std::uint32_t checksum) {
    words_[get_allocated_way_count() + way] = checksum;
  }

  // True if a run of new blocks that ends before `way` may evict its entry out of order.
  bool can_extend_run_to(std::uint32_t way) const;

  // The number of passes of the main hand that the entry would survive without another read.
  std::uint32_t get_remaining_pass_count(std::uint32_t way) const;

  // Returns true for the first hit of an entry in the probation queue.
  bool record_hit(std::uint32_t way);
  void record_descending_hit(std::uint32_t way);

  // Uses `preferred_way` if that is free, or else the lowest free way, and returns it.
  // `is_referenced` counts as one read. Requires get_entry_count() < kMaxWayCount.
  std::uint32_t insert_entry(Key key, std::uint32_t checksum, Queue queue, bool is_referenced,
                             std::uint32_t preferred_way);
  void remove_entry(std::uint32_t way);
  // Either may be free. The caller writes the slot of each entry that has moved.
  void swap_ways(std::uint32_t way, std::uint32_t other_way);

  Entry get_entry(std::uint32_t way) const;
  // Returns false if the way is in use or the state is invalid. The way is below kMaxWayCount.
  bool restore_entry(const Entry& entry);

  // Chooses the entry to evict; the caller removes it. Returns nothing if
  // `is_protected` holds for the tag of every candidate.
  std::optional<std::uint32_t> choose_victim(Targets targets,
                                             absl::FunctionRef<bool(std::uint32_t)> is_protected,
                                             PromotionCallback on_promotion);

  void record_ghost(std::uint32_t way);
  void add_ghost(Key key, GhostLists::List list);
  // Removes the ghost of `key` if it was evicted recently.
  std::optional<GhostLists::List> take_ghost(Key key);
  std::uint32_t get_ghost_count(GhostLists::List list) const { return ghosts_->get_count(list); }

 private:
  struct State {
    std::uint8_t line_offset : 4;
    // Saturates. In the main queue, each pass of the hand subtracts one.
    std::uint8_t read_count : 2;
    Queue queue : 2;
  };
  static_assert(sizeof(State) + 2 * sizeof(std::uint32_t) == kEntrySizeBytes);

  void double_capacity();
  void promote_entry(std::uint32_t way, PromotionCallback on_promotion);
  void set_queue(std::uint32_t way, Queue queue);
  std::optional<std::uint32_t> choose_stream_victim(Targets targets,
                                                    PromotionCallback on_promotion);
  // Moves the hand of `queue` to its next entry, if it is not on one. Requires an entry in `queue`.
  std::uint32_t find_oldest_way(Queue queue);
  std::uint32_t advance_hand(Queue queue);

  // The sizes of these arrays are size classes of the allocator, which therefore adds no padding.
  std::unique_ptr<std::uint32_t[]> words_;  // All tags, then all checksums.
  std::unique_ptr<State[]> states_;
  std::unique_ptr<GhostLists> ghosts_;
  std::uint32_t entry_count_ : 9 = 0;
  std::uint32_t stream_count_ : 9 = 0;
  std::uint32_t main_count_ : 9 = 0;
  std::uint32_t line_capacity_ : 5 = 0;
  std::array<std::uint8_t, kQueueCount> hands_{};  // By queue.
};

}  // namespace twinblk
