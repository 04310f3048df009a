#pragma once

#include <array>
#include <boost/dynamic_bitset.hpp>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "host/read_cache/cache_set.h"
#include "host/read_cache/fill_admission.h"
#include "host/read_cache/update_budget.h"

namespace twinblk {

// One view of a volume. Reused only after all of its entries were removed.
enum class TenantId : std::uint32_t {};

// A slot is a block of the device, identified by its offset divided by kBlockSize.
inline constexpr std::uint64_t kNoSlot = std::numeric_limits<std::uint64_t>::max();
// An idle volume would otherwise keep its reservation full of unused data.
inline constexpr Duration kReservationTimeout = std::chrono::minutes(10);

// Why a block is inserted.
enum class FillCause : std::uint8_t {
  kRandomRead,
  kSequentialRead,
  kDescendingRead,
  kReadAhead,
  kWrite,
  kFrequentImport
};

struct BlockLocation {
  std::uint64_t slot = kNoSlot;
  std::uint32_t checksum = 0;

  bool is_resident() const { return slot != kNoSlot; }
};

// By offset in a range of one line.
using LineSlots = std::array<std::uint64_t, kLineBlockCount>;

// The set-associative map from (tenant, block) to slot and checksum. It performs no I/O, and stays
// within 0.2% of the device size. Keys are exact. Blocks are below kMaxVolumeSizeBytes.
//
// The device is divided into groups of kLineBlockCount slots, numbered from its end. Group g holds
// the ways of stripe g / set_count of one set, so a higher start offset takes ways from all sets
// evenly and moves no entry.
class CacheIndex {
 public:
  // The index has no space until move_start_offset() is called.
  CacheIndex(std::uint64_t device_size_bytes, std::uint64_t min_start_offset);

  // Returns nothing if every id is in use.
  std::optional<TenantId> add_tenant();
  // Other tenants cannot evict the entries of an active tenant that is within its reservation,
  // which is proportional to `weight`. Zero reserves nothing. A shared weight, which other tenants
  // also have, does not reduce the reservations of unshared ones.
  void set_weight(TenantId tenant_id, std::uint64_t weight, bool is_shared = false);
  // Zero for an unshared weight.
  std::uint64_t get_shared_weight(TenantId tenant_id) const;
  // Like a shared weight, but it gives no protection from a tenant that is within its reservation.
  void set_saved_weight(TenantId tenant_id, std::uint64_t weight);
  void record_activity(TenantId tenant_id, TimePoint time);
  std::uint64_t get_entry_count(TenantId tenant_id) const;
  // Requires that the tenant has no entries.
  void remove_tenant(TenantId tenant_id);

  // Starts loading the sets of `range` into the processor's cache, for a search or an insertion.
  void prefetch_sets(TenantId tenant_id, BlockRange range, bool may_insert) const;

  // Sets the element of `locations` for each resident block of `range`, and records a read of those
  // from `first_counted_block` on. `step_end` is that of AccessPattern.
  void find_blocks(TenantId tenant_id, BlockRange range, std::uint64_t first_counted_block,
                   std::span<BlockLocation> locations, std::uint64_t step_end = 0);

  // Records new contents for `range`, which lies in one line, and returns the slot that the caller
  // must write for each block, or kNoSlot. It updates the resident blocks, or removes them if the
  // tenant has used up its UpdateBudget, and with `may_admit` it inserts the others as kWrite.
  // Scattered blocks move to adjacent slots where that evicts little.
  LineSlots write_blocks(TenantId tenant_id, BlockRange range,
                         std::span<const std::uint32_t> checksums, bool may_admit);

  // Returns the slot that the caller must write, or kNoSlot if the block is already resident, waits
  // for its second miss, or nothing can be evicted. A written block is admitted only if the tenant
  // also has read misses, and there is free space or the block was evicted recently.
  std::uint64_t insert_block(TenantId tenant_id, std::uint64_t block, std::uint32_t checksum,
                             FillCause cause);

  bool can_admit_writes(TenantId tenant_id) const;

  // The first searches one set for each line of `range`. The second searches only the given set.
  void remove_blocks(TenantId tenant_id, BlockRange range);
  void remove_blocks_in_set(TenantId tenant_id, BlockRange range, std::uint64_t set_index);

  // Returns the first set from `set_index` on that has the tenant in `queue`, or get_set_count().
  std::uint64_t find_used_set(TenantId tenant_id, std::uint64_t set_index,
                              CacheSet::Queue queue) const;
  std::vector<std::uint64_t> list_blocks_in_set(TenantId tenant_id, std::uint64_t set_index,
                                                CacheSet::Queue queue) const;

  // Does a bounded amount of work. Returns true once the cache uses the space from `offset` on.
  bool move_start_offset(std::uint64_t offset);

  // Saving and loading. What does not fit this index is not restored.
  void visit_set(
      std::uint64_t set_index,
      absl::FunctionRef<void(TenantId, std::uint64_t slot, const CacheSet::Entry&)> visit) const;
  bool restore_tenant(TenantId tenant_id);
  void restore_entry(std::uint64_t set_index, const CacheSet::Entry& entry);

  std::uint64_t get_start_offset() const { return (end_slot_ - get_slot_count()) * kBlockSize; }
  std::uint64_t get_set_count() const { return sets_.size(); }
  std::uint64_t get_slot_count() const { return group_count_ * kLineBlockCount; }
  std::uint64_t get_size_bytes() const;

 private:
  struct Tenant {
    bool is_in_use = false;
    bool is_shared = false;
    bool has_saved_weight = false;
    bool was_ghost_hit = false;  // By its last sequential fill.
    // Each missed block lets the tenant insert written blocks, up to a limit.
    std::uint16_t write_credit = 0;
    float weight = 0;
    FillAdmission fill_admission;
    UpdateBudget update_budget;
    std::uint64_t entry_count = 0;
    TimePoint last_activity_time;
    // By queue. Each is empty until its first entry.
    std::array<boost::dynamic_bitset<>, CacheSet::kQueueCount> used_sets;
  };

  struct LineAddress {
    std::uint64_t set_index;
    std::uint32_t tag;
  };

  struct Insertion {
    CacheSet::Queue queue;
    bool is_referenced;
  };

  struct InsertedBlock {
    TenantId tenant_id{};
    std::uint32_t way = 0;
    std::uint64_t block = 0;
  };

  // Calls visit(set, set_index, way, offset in `range`) for each resident block.
  template <typename Visitor>
  void visit_entries(TenantId tenant_id, BlockRange range, Visitor visit);

  Tenant& get_tenant(TenantId tenant_id) { return tenants_[to_integer(tenant_id) - 1]; }
  TenantId get_tenant_id(std::uint32_t tag) const { return TenantId{tag >> quotient_bit_count_}; }
  LineAddress get_line_address(TenantId tenant_id, std::uint64_t line) const;
  std::uint64_t get_block(std::uint64_t set_index, CacheSet::Key key) const;
  std::uint64_t get_slot(std::uint64_t set_index, std::uint32_t way) const;
  std::uint32_t get_way_count(std::uint64_t set_index) const;
  bool is_within_reservation(const Tenant& tenant) const;
  // Returns the way whose slot follows that of the preceding block, if that was the last insertion,
  // and otherwise kMaxWayCount. One device operation then covers both blocks.
  std::uint32_t find_preferred_way(TenantId tenant_id, std::uint64_t block,
                                   std::uint64_t set_index) const;
  // True if the set has more free ways than gather_blocks() leaves.
  bool has_unused_space(std::uint64_t set_index) const;
  // Moves the resident blocks of `range`, which lies in one line, and returns their slots.
  LineSlots gather_blocks(TenantId tenant_id, BlockRange range);
  bool evict_entry(CacheSet& set, TenantId inserting_tenant_id, bool is_stream,
                   std::uint32_t preferred_way);
  std::optional<Insertion> choose_insertion(LineAddress address, CacheSet::Key key,
                                            FillCause cause);
  bool admits_first_miss(const Tenant& tenant, LineAddress address) const;
  void adapt_probation_fraction(const CacheSet& set, GhostLists::List ghost_list);
  std::uint32_t compute_probation_target(const CacheSet& set) const;
  void record_entry(const CacheSet& set, std::uint32_t way);
  void mark_set_used(const CacheSet& set, std::uint32_t way);
  // Call it when the entry in `way` leaves `queue`.
  void update_set_usage(const CacheSet& set, std::uint32_t way, CacheSet::Queue queue);
  void demote_to_ghost(CacheSet& set, std::uint32_t way);
  void remove_entry(CacheSet& set, std::uint32_t way);

  std::uint64_t end_slot_;
  std::vector<CacheSet> sets_;
  // A tag is the tenant id followed by this many bits of line / set_count.
  std::uint32_t quotient_bit_count_;
  std::uint64_t group_count_ = 0;
  std::uint64_t set_heap_size_bytes_ = 0;
  std::vector<Tenant> tenants_;
  double total_weight_ = 0;
  double unshared_weight_ = 0;
  TimePoint last_activity_time_;
  double probation_fraction_;
  std::uint64_t eviction_count_ = 0;
  InsertedBlock last_insertion_;
};

}  // namespace twinblk
