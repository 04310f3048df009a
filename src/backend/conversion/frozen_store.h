#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "backend/conversion/chunk_journal.h"
#include "proto/conversion.pb.h"
#include "rpc/message.h"

namespace twinblk::conversion {

// Of one ReadFrozenChunkRequest with data.
inline constexpr std::uint64_t kMaxReadBlockCount = 256;
// Of one request that lists objects.
inline constexpr int kMaxRequestObjectCount = 4096;
// The converted block count of an object that no reader needs any more.
inline constexpr std::uint64_t kAllBlocks = std::numeric_limits<std::uint64_t>::max();

// A read-only chunk store of a released version, used by one thread. It takes 80 bytes of memory
// for each chunk, and outlives its Futures.
class FrozenStore {
 public:
  // True if the slot that starts at the page may hold other data by now.
  using FreedPredicate = std::function<bool(std::uint64_t page)>;

  static Future<Result<std::unique_ptr<FrozenStore>>> load_store(Device& device,
                                                                 Superblock superblock);

  const Superblock& get_superblock() const { return superblock_; }
  // It differs between two loads if metadata was lost in between.
  std::uint64_t get_digest() const { return digest_; }
  proto::FrozenInventory::Store describe_groups() const;

  // The sorted pages of the metadata, without the superblocks, and of all chunks.
  std::vector<BlockRange> list_used_pages() const;
  // The slot of each of the object's chunks that is wholly within `blocks`.
  std::vector<BlockRange> list_slot_pages(std::uint64_t object_id, BlockRange blocks) const;
  std::vector<std::uint64_t> list_object_ids() const;
  std::uint64_t count_data_blocks() const;
  BlockVersion find_latest_version(std::uint64_t object_id) const;
  // The end of the object's last chunk with data, or zero.
  std::uint64_t find_data_end_block(std::uint64_t object_id) const;

  // True if the store has the replica that `request` names.
  bool has_replica(const proto::ReadFrozenChunkRequest& request) const;
  // Fails with kCorruption if the chunk's block table is damaged.
  Future<Result<Message<proto::FrozenBlocks>>> read_chunk(Device& device,
                                                          proto::ReadFrozenChunkRequest request,
                                                          FreedPredicate is_freed);

 private:
  using Table = std::shared_ptr<const std::vector<BlockEntry>>;
  struct CachedTable {
    std::uint32_t table_index = kNoIndex;
    Table table;
  };

  FrozenStore(const Superblock& superblock, const RegionLayout& layout, JournalChanges journal);

  Future<Status> load_records(Device& device);
  bool is_valid_record(const ChunkRecord& record, std::uint32_t record_index) const;
  // Returns false if it has dropped an invalid record.
  bool sort_valid_records();
  void summarize_groups(bool is_intact);
  std::span<const ChunkRecord> find_object_records(std::uint64_t object_id) const;
  // Returns the chunk's record, the zero range that covers it, or an empty record.
  ChunkRecord find_chunk(ChunkKey key) const;
  Future<Result<Table>> load_table(Device& device, ChunkRecord record);
  // Returns one buffer for each entry. It is empty unless the entry's data is intact.
  Future<Result<std::vector<Buffer>>> read_data(Device& device, std::uint64_t first_page,
                                                std::span<const BlockEntry> entries) const;

  Superblock superblock_;
  RegionLayout layout_;
  JournalChanges journal_;
  std::vector<ChunkRecord> records_;  // Sorted by key once loaded, and without markers.
  std::map<std::uint32_t, proto::FrozenInventory::Group> groups_;
  std::uint64_t digest_ = 0;
  std::vector<CachedTable> tables_;  // Direct-mapped.
};

}  // namespace twinblk::conversion
