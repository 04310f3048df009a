#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "backend/volume/format/map_format.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

// Overlays and stripe buffers may each take a quarter of the budget, and leaves are cached in all
// that is unused. No volume waits for another's memory, so one that is paced delays no other: each
// may always fill one stripe while it writes another.
class MapMemory {
 public:
  // One volume's use of the memory.
  class Account {
   public:
    // `pressure` is notified when is_checkpoint_needed() may have become true.
    Account(std::shared_ptr<MapMemory> memory, Condition& pressure);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // A checkpoint frees `overlay_bytes`, but not `other_bytes`.
    void set_index_usage(std::uint64_t overlay_bytes, std::uint64_t other_bytes);
    bool is_checkpoint_needed() const;

    void add_buffer_usage(std::uint64_t size_bytes) { memory_->buffer_bytes_ += size_bytes; }
    void remove_buffer_usage(std::uint64_t size_bytes) { memory_->buffer_bytes_ -= size_bytes; }
    bool has_spare_buffers() const { return memory_->buffer_bytes_ < memory_->budget_bytes_ / 4; }

    // Returns an empty Buffer unless the leaf is cached. Only a use delays its eviction.
    Buffer find_leaf(Location location, bool is_use);
    void insert_leaf(Location location, const Buffer& page);
    void erase_leaf(Location location);

   private:
    friend class MapMemory;

    std::shared_ptr<MapMemory> memory_;
    Condition& pressure_;
    std::uint64_t id_;
    std::uint64_t overlay_bytes_ = 0;
    std::uint64_t other_bytes_ = 0;
  };

  // The cached leaves never exceed `max_leaf_bytes`, even if the budget has room for more.
  explicit MapMemory(std::uint64_t budget_bytes, std::uint64_t max_leaf_bytes = UINT64_MAX)
      : budget_bytes_(budget_bytes), max_leaf_bytes_(max_leaf_bytes) {}

  std::uint64_t get_used_bytes() const;

 private:
  using LeafKey = std::pair<std::uint64_t, Location>;
  using LeafList = std::list<std::pair<LeafKey, Buffer>>;

  void evict_leaves();

  std::uint64_t budget_bytes_;
  std::uint64_t max_leaf_bytes_;
  std::uint64_t overlay_bytes_ = 0;
  std::uint64_t other_bytes_ = 0;
  std::uint64_t buffer_bytes_ = 0;
  std::uint64_t next_account_id_ = 0;
  std::vector<Account*> accounts_;
  LeafList leaves_;  // The least recently used is first.
  absl::flat_hash_map<LeafKey, LeafList::iterator> leaf_index_;
};

}  // namespace twinblk::stripe
