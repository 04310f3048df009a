#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "backend/api/backend.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/read_cache/access_tracker.h"
#include "host/read_cache/cache_state.h"
#include "host/read_cache/read_cache.h"

namespace twinblk {

// The view that ReadCache::wrap_volume() returns.
class CachedVolume final : public CacheView {
 public:
  CachedVolume(CacheState& cache, std::unique_ptr<BackendVolume> backend,
               std::uint64_t volume_size_bytes, ReadStatistics& statistics);
  ~CachedVolume() override;

  Future<Result<std::vector<Extent>>> read(BlockRange range) override;
  Future<Status> write(std::vector<Extent> extents) override;
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override;
  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return backend_->find_written_ranges(range);
  }
  void record_split_reads(std::uint64_t paid_io_count) override {
    backend_->record_split_reads(paid_io_count);
  }
  void invalidate_all_fetches() override { invalidate_fetches({Extent{volume_range_}}); }
  void mark_shared() override { is_shared_ = true; }
  void set_rate(const VolumeRate& rate) override;
  Future<BackendThrottling> wait_for_throttling() override {
    return backend_->wait_for_throttling();
  }
  void adopt_kept_blocks(const CacheStamp& stamp) override;
  void keep_blocks(const CacheStamp& stamp, std::vector<BlockRange> stale_ranges) override;
  HotSet get_hot_set() override { return {cache_, tenant_id_, volume_range_}; }
  void set_backend(std::unique_ptr<BackendVolume> backend) override {
    backend_ = std::move(backend);
  }

 private:
  using ReadResult = Result<std::vector<Extent>>;
  using ReadParts = absl::InlinedVector<Future<ReadResult>, 2>;
  using KeyIds = absl::InlinedVector<std::uint32_t, kLineBlockCount>;

  // One backend read, owned by its readers and then by its fill.
  struct Fetch : std::enable_shared_from_this<Fetch> {
    Fetch(CachedVolume& owner, BlockRange fetch_range, FillCause fill_cause);
    ~Fetch();

    CachedVolume& volume;
    BlockRange range;
    FillCause cause;
    std::uint64_t requested_end = 0;  // The blocks from here on are read-ahead.
    bool is_current = true;           // No overlapping write has completed since the read started.
    std::optional<ReadResult> result;
    Condition completed;
    Future<> task;
  };

  // The parts may be in any order.
  static Future<ReadResult> join_parts(ReadParts parts);

  bool is_enabled() const { return tenant_id_.has_value() && !cache_.store.is_failed(); }
  Future<ReadResult> read_in_slices(BlockRange range, AccessPattern pattern);
  // Appends parts that cover `range`. With `deferred_hits`, it instead appends the resident blocks
  // to that list, in ranges that take one slice each.
  void start_parts(BlockRange range, AccessPattern pattern, ReadParts& parts,
                   std::vector<BlockRange>* deferred_hits = nullptr);
  void start_fetches(BlockRange range, FillCause cause, ReadParts& parts);
  Future<ReadResult> read_resident_run(BlockRange range, std::span<const BlockLocation> locations,
                                       FillCause cause);
  Future<ReadResult> wait_for_resident_run(Extent extent, Future<Result<Buffer>> read,
                                           FillCause cause);
  // Appends the key ids of the next `block_count` blocks of a hit, whose checksums are those of the
  // index. Returns false if a block is corrupt.
  bool verify_blocks(Extent& extent, std::uint64_t block_count, KeyIds& key_ids);
  ReadResult complete_hit(Extent extent, const KeyIds& key_ids);
  Future<ReadResult> refetch_resident_run(BlockRange range, ErrorCode code, FillCause cause);
  Future<ReadResult> wait_for_fetch(std::shared_ptr<Fetch> fetch, BlockRange range);
  Future<> run_fetch(Fetch& fetch);
  Future<> fill_blocks(std::shared_ptr<Fetch> fetch);
  // Fills and updates change one line in each step, so these take at most one.
  void insert_blocks(const Fetch& fetch, const Extent& extent, BlockRange range);
  void update_blocks(const Extent& extent, BlockRange range);
  // Returns the values for the index.
  std::array<std::uint32_t, kLineBlockCount> encode_checksums(const Extent& extent,
                                                              BlockRange range);
  Future<> read_ahead(BlockRange range);

  Future<> apply_data_extents(std::vector<Extent> extents);
  void invalidate_fetches(const std::vector<Extent>& extents);
  void prefetch_update(const Extent& extent) const;
  bool can_fill() const;

  CacheState& cache_;
  std::unique_ptr<BackendVolume> backend_;
  BlockRange volume_range_;
  ReadStatistics& statistics_;
  std::optional<TenantId> tenant_id_;  // Without one, the view only forwards.
  AccessTracker access_tracker_;
  bool is_shared_ = false;
  absl::btree_map<std::uint64_t, Fetch*> current_fetches_;  // Disjoint, by end block.
  std::uint32_t read_ahead_count_ = 0;
  TaskSet tasks_;
};

}  // namespace twinblk
