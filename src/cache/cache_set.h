#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>

namespace twinblk {

// A line is the aligned run of volume blocks that shares a tag and a set.
inline constexpr std::uint32_t kLineBlockCount = 16;
inline constexpr std::uint32_t kMaxWayCount = 256;

// The entries of up to kMaxWayCount cached blocks and their replacement order: S3-FIFO, with a
// clock hand in place of each queue. An entry's way determines its device offset, so entries hold
// no address and no links. journal/read-cache.md has the alternatives.
class CacheSet {
 public:
  enum class Queue : std::uint8_t { kProbation, kMain };

  struct Key {
    std::uint32_t tag = 0;  // Zero marks a free way.
    std::uint32_t line_offset = 0;
  };

  static constexpr std::uint32_t kGhostCount = 224;
  static constexpr std::uint64_t kEntrySizeBytes = 9;
  static constexpr std::uint64_t kMaxHeapSizeBytes =
      kMaxWayCount * kEntrySizeBytes + kGhostCount * sizeof(std::uint16_t);

  // Ways at or above this count are free.
  std::uint32_t get_allocated_way_count() const { return line_capacity_ * kLineBlockCount; }
  std::uint32_t get_entry_count() const { return entry_count_; }
  std::uint64_t get_heap_size_bytes() const;

  // Returns the first way at or above `first_way` that has `tag`, or get_allocated_way_count().
  std::uint32_t find_tag(std::uint32_t tag, std::uint32_t first_way) const;

  Key get_key(std::uint32_t way) const { return {words_[way], states_[way].line_offset}; }
  std::uint32_t get_checksum(std::uint32_t way) const {
    return words_[get_allocated_way_count() + way];
  }
  void set_checksum(std::uint32_t way, std::uint32_t checksum) {
    words_[get_allocated_way_count() + way] = checksum;
  }

  void record_hit(std::uint32_t way);

  // Uses the lowest free way and returns it. Requires get_entry_count() < kMaxWayCount.
  std::uint32_t insert_entry(Key key, std::uint32_t checksum, Queue queue, bool is_sequential);
  void remove_entry(std::uint32_t way);

  // Chooses the entry to evict; the caller removes it. Returns nothing if
  // `is_protected` holds for the tag of every candidate.
  std::optional<std::uint32_t> choose_victim(std::uint32_t probation_target,
                                             absl::FunctionRef<bool(std::uint32_t)> is_protected);

  // Returns the entry's queue, or nothing for a sequential entry: a scan must not displace the
  // ghosts of other blocks.
  std::optional<Queue> record_ghost(std::uint32_t way);
  // If `key` was evicted recently, removes its ghost and returns the queue that it was in.
  std::optional<Queue> take_ghost(Key key);

 private:
  struct State {
    std::uint8_t line_offset : 4;
    std::uint8_t frequency : 2;
    std::uint8_t is_main : 1;
    std::uint8_t is_sequential : 1;  // Only a sequential stream has read the block.
  };
  static_assert(sizeof(State) + 2 * sizeof(std::uint32_t) == kEntrySizeBytes);

  void double_capacity();
  // Requires an entry in `queue`.
  std::uint32_t advance_hand(Queue queue);

  // The sizes of these arrays are size classes of the allocator, which therefore adds no padding.
  std::unique_ptr<std::uint32_t[]> words_;  // All tags, then all checksums.
  std::unique_ptr<State[]> states_;
  std::unique_ptr<std::uint16_t[]> ghosts_;  // A ring of fingerprints; bit 0 is the queue.
  std::uint16_t entry_count_ = 0;
  std::uint16_t main_count_ = 0;
  std::uint8_t line_capacity_ = 0;
  std::uint8_t probation_hand_ = 0;
  std::uint8_t main_hand_ = 0;
  std::uint8_t ghost_cursor_ = 0;
};

}  // namespace twinblk
