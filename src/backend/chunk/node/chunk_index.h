#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "backend/chunk/node/disk_format.h"

namespace twinblk::storage {

// Allocates the integers below a capacity, preferring those that were used before.
class IndexAllocator {
 public:
  IndexAllocator() = default;
  // The indexes past the end of `is_used` are free.
  IndexAllocator(std::uint32_t capacity, const std::vector<bool>& is_used);

  std::uint32_t get_free_count() const {
    return capacity_ - next_unused_ + static_cast<std::uint32_t>(released_.size());
  }
  double get_used_fraction() const {
    return 1 - static_cast<double>(get_free_count()) / std::max(capacity_, 1U);
  }
  // Requires get_free_count() > 0.
  std::uint32_t allocate_index();
  void release_index(std::uint32_t index) { released_.push_back(index); }
  // The free indexes are these, and all from get_next_unused() on.
  const std::vector<std::uint32_t>& get_released() const { return released_; }
  std::uint32_t get_next_unused() const { return next_unused_; }

 private:
  std::uint32_t capacity_ = 0;
  std::uint32_t next_unused_ = 0;
  std::vector<std::uint32_t> released_;
};

struct Allocators {
  IndexAllocator records;
  IndexAllocator tables;
  IndexAllocator slots;
};

// Every chunk record of a device, in memory: about 110 bytes for each chunk. It performs no I/O.
class ChunkIndex {
 public:
  ChunkIndex(std::uint64_t format_id, const Geometry& geometry, const DeviceLayout& layout)
      : format_id_(format_id),
        geometry_(geometry),
        layout_(layout),
        group_digests_(geometry.group_count),
        group_slot_counts_(geometry.group_count),
        group_stored_bytes_(geometry.group_count),
        has_marker_(geometry.group_count) {}

  // Loading: append the checkpoint's pages, store the journal's records, and build the index.
  void load_page(std::span<const std::byte> page, std::uint32_t record_count);
  void store_record(std::uint32_t record_index, const ChunkRecord& record);
  // Returns the indexes of invalid records. They stay allocated and unchanged, so a restart finds
  // them again until the caller has recorded the loss and cleared them.
  std::vector<std::uint32_t> build_index();

  // Replaces a record by one that the journal holds. The caller allocates and releases indexes.
  void apply_record(std::uint32_t record_index, const ChunkRecord& record);
  Allocators& get_allocators() { return allocators_; }
  const Allocators& get_allocators() const { return allocators_; }
  std::uint64_t get_format_id() const { return format_id_; }
  const Geometry& get_geometry() const { return geometry_; }
  const DeviceLayout& get_layout() const { return layout_; }

  // Returns kNoIndex if the chunk has no record.
  std::uint32_t find_record_index(const ChunkKey& key) const;
  // Returns null if the chunk has no record. The pointer is valid until the next suspension.
  const ChunkRecord* find_record(const ChunkKey& key) const;
  // These search the group and the volume of `key`: for the first chunk record or zero range that
  // ends after its chunk, or the last one that starts before it.
  const ChunkRecord* find_next_chunk(const ChunkKey& key) const;
  const ChunkRecord* find_previous_chunk(const ChunkKey& key) const;
  std::optional<ZeroRange> find_next_range(const ChunkKey& key) const;
  std::optional<ZeroRange> find_previous_range(const ChunkKey& key) const;
  // The zero version of a chunk that has no record; the default value if it is unwritten.
  BlockVersion find_range_version(const ChunkKey& key) const;
  // Returns the records of chunks and zero ranges from `first` on, in key order, up to the end of
  // its group.
  std::vector<const ChunkRecord*> list_records(const ChunkKey& first, std::size_t max_count) const;
  std::size_t get_chunk_count() const { return record_indexes_.size(); }
  std::uint64_t get_group_digest(std::uint32_t group) const { return group_digests_[group]; }
  std::uint64_t get_group_allocated_bytes(std::uint32_t group_index) const {
    return group_slot_counts_[group_index] * layout_.slot_bytes;
  }
  std::uint64_t get_group_stored_bytes(std::uint32_t group_index) const {
    return group_stored_bytes_[group_index];
  }
  bool is_complete(std::uint32_t group_index) const {
    return group_index < has_marker_.size() && has_marker_[group_index];
  }
  // Reaches 1 when hosts can create no record: the reserve for the markers counts as used.
  double get_used_record_fraction() const {
    return std::min(1.0, allocators_.records.get_used_fraction() +
                             static_cast<double>(geometry_.group_count) / layout_.record_capacity);
  }
  std::uint32_t get_marker_count() const { return marker_count_; }
  bool has_records(std::uint32_t group_index) const;
  bool has_bad_blocks(std::uint32_t group_index) const;
  const absl::btree_set<ChunkKey>& get_repair_keys() const { return repair_keys_; }
  // False if a record has had a later batch of the same volume and epoch.
  bool may_be_last_batch(VolumeId volume_id, BlockVersion version) const;
  // The number of records of each volume.
  const absl::btree_map<VolumeId, std::uint64_t>& get_volumes() const { return volumes_; }

  // Checkpoints. A page may be encoded at any time after it was taken.
  std::uint32_t get_record_count() const { return static_cast<std::uint32_t>(records_.size()); }
  void mark_all_pages_dirty();
  absl::btree_set<std::uint32_t> take_dirty_pages() { return std::exchange(dirty_pages_, {}); }
  Buffer encode_page(std::uint32_t page_index) const;

 private:
  struct CachedIndex {
    ChunkKey key;
    std::uint32_t record_index = kNoIndex;
  };

  static constexpr std::size_t kCachedIndexCount = 8192;
  static constexpr std::size_t kMaxEpochCount = 200'000;  // In max_batch_numbers_: about 6 MiB.

  CachedIndex& get_cached_index(const ChunkKey& key) const;
  bool is_valid(std::uint32_t record_index) const;
  bool overlaps_previous_range(const ChunkRecord& record) const;
  std::uint64_t get_stored_bytes(const ChunkRecord& record) const {
    return record.data_block_count.value() * kBlockSize +
           (record.has_table() ? layout_.table_bytes : 0);
  }
  void link_record(std::uint32_t record_index);
  void unlink_record(const ChunkRecord& record);

  std::uint64_t format_id_;
  Geometry geometry_;
  DeviceLayout layout_;
  std::deque<ChunkRecord> records_;
  absl::btree_map<ChunkKey, std::uint32_t> record_indexes_;
  std::vector<std::uint64_t> group_digests_;
  std::vector<std::uint64_t> group_slot_counts_;
  std::vector<std::uint64_t> group_stored_bytes_;  // Of data blocks and block tables.
  std::vector<bool> has_marker_;                   // By group.
  // Direct-mapped entries of record_indexes_. An update looks its chunk up six times, and the tree
  // misses the processor's cache at several levels.
  mutable std::vector<CachedIndex> cached_indexes_{kCachedIndexCount};
  absl::btree_set<ChunkKey> repair_keys_;
  absl::btree_map<VolumeId, std::uint64_t> volumes_;
  // By volume and epoch. Any entry may be dropped.
  absl::flat_hash_map<std::pair<VolumeId, std::uint64_t>, std::uint64_t> max_batch_numbers_;
  absl::btree_set<std::uint32_t> dirty_pages_;
  std::uint32_t marker_count_ = 0;
  Allocators allocators_;
};

}  // namespace twinblk::storage
