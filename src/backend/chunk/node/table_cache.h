#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "backend/chunk/node/disk_format.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "io/device/device.h"

namespace twinblk::storage {

struct BlockTable {
  enum class State : std::uint8_t { kLoading, kUnreadable, kUnverified, kValid, kDamaged };

  State state = State::kLoading;
  Condition loaded;
  std::vector<BlockEntry> entries;
  // The entries that differ from the device.
  std::uint32_t dirty_begin = kNoIndex;
  std::uint32_t dirty_end = 0;
  bool is_recently_used = false;
};

// A reference keeps the table in the cache.
using TableReference = std::shared_ptr<BlockTable>;

// The block tables in memory, by table index. Eviction uses the clock algorithm.
class TableCache {
 public:
  using DirtyTables = absl::btree_map<std::uint32_t, TableReference>;

  TableCache(Device& device, const Geometry& geometry, const DeviceLayout& layout,
             std::uint64_t capacity_bytes);

  // Starts to load the table if it is not cached.
  TableReference get_table(std::uint32_t table_index);
  // Replaces the table by a dirty one with empty entries.
  TableReference create_table(std::uint32_t table_index);
  // Forgets a table that was released, with its changes.
  void erase_table(std::uint32_t table_index);
  void set_device(Device& device) { device_ = &device; }
  // Makes the next use read the device, unless the table is dirty or in use.
  void evict_table(std::uint32_t table_index);
  bool is_current(std::uint32_t table_index, const TableReference& table) const;

  // The change must be in the journal.
  void set_entry(std::uint32_t table_index, const TableReference& table, std::uint32_t block_index,
                 const BlockEntry& entry);
  // True when the tables that await a checkpoint take a third of the capacity.
  bool needs_checkpoint() const { return get_dirty_fraction() > 1; }
  // Relative to the amount that needs a checkpoint.
  double get_dirty_fraction() const {
    return static_cast<double>(3 * dirty_tables_.size()) / static_cast<double>(capacity_);
  }
  DirtyTables take_dirty_tables() { return std::exchange(dirty_tables_, {}); }
  // Writes the dirty entries without a sync. The caller keeps its reference until that completes.
  Future<Status> write_table(std::uint32_t table_index, BlockTable& table);

 private:
  TableReference insert_table(std::uint32_t table_index);
  Future<> load_table(std::uint32_t table_index, TableReference table);

  Device* device_;
  std::uint32_t entry_count_;
  DeviceLayout layout_;
  std::size_t capacity_;  // In tables.
  // An erased table leaves a null element, so that each key is in clock_ exactly once.
  absl::flat_hash_map<std::uint32_t, TableReference> tables_;
  std::deque<std::uint32_t> clock_;
  DirtyTables dirty_tables_;
  TaskSet loads_;
};

}  // namespace twinblk::storage
