#include "host/read_cache/cache_index.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "host/read_cache/run_placement.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kDeviceBytesPerIndexByte = 500;
constexpr std::uint64_t kTenantTableBudgetBytes = kKiB;
constexpr std::uint64_t kMaxLine = kMaxVolumeSizeBytes / kBlockSize / kLineBlockCount - 1;
constexpr std::uint64_t kStripeCount = kMaxWayCount / kLineBlockCount;
constexpr std::uint64_t kGroupsPerStep = 128;

// The share of the slots that is divided into reservations. The rest follows the policy alone.
constexpr double kReservedFraction = 0.8;

constexpr double kInitialProbationFraction = 0.1;
constexpr double kMinProbationFraction = 0.05;
constexpr double kMaxProbationFraction = 0.9;

// A scan replaces only its own blocks once it has two lines of a set. Other fills replace them
// first.
constexpr std::uint32_t kStreamTargetCount = 2 * kLineBlockCount - 1;
// Other fills spare unread read-ahead, except in one eviction of this many, since it may be
// abandoned.
constexpr std::uint64_t kUnreadEvictionInterval = 16;
// While the probation queue exceeds its target by this margin, one new line in kSamplingInterval
// enters the main queue. A loop that is larger than the cache then has hits.
constexpr std::uint32_t kSamplingMarginCount = 2 * kLineBlockCount;
constexpr std::uint64_t kSamplingInterval = 8;

// Bounds the device writes that admission adds. A volume that only writes causes none.
constexpr std::uint32_t kWriteCreditPerMiss = 2;
constexpr std::uint32_t kMaxWriteCredit = std::numeric_limits<std::uint16_t>::max();

std::uint64_t compute_set_count(std::uint64_t device_size_bytes, std::uint64_t min_start_offset) {
  const std::uint64_t space_bytes =
      device_size_bytes - std::min(min_start_offset, device_size_bytes);
  const std::uint64_t budget_bytes =
      std::max(device_size_bytes / kDeviceBytesPerIndexByte, kTenantTableBudgetBytes) -
      kTenantTableBudgetBytes;
  return std::max<std::uint64_t>(
      1, std::min(divide_rounding_up(space_bytes, kMaxWayCount * kBlockSize),
                  budget_bytes / (sizeof(CacheSet) + CacheSet::kMaxHeapSizeBytes)));
}

std::uint64_t compute_hash(std::uint64_t value, std::uint64_t limit) {
  std::uint64_t hash = value * 0x9E3779B97F4A7C15;
  hash = (hash ^ (hash >> 32)) * 0xD6E8FEB86659FD93;
  return ((hash >> 32) * limit) >> 32;
}

// The set of the first line with this tag. The following lines use the following sets, which
// spreads a contiguous range evenly.
std::uint64_t compute_first_set(std::uint32_t tag, std::uint64_t set_count) {
  return compute_hash(tag, set_count);
}

}  // namespace

CacheIndex::CacheIndex(std::uint64_t device_size_bytes, std::uint64_t min_start_offset)
    : end_slot_(device_size_bytes / kBlockSize),
      sets_(compute_set_count(device_size_bytes, min_start_offset)),
      quotient_bit_count_(static_cast<std::uint32_t>(std::bit_width(kMaxLine / sets_.size()))),
      probation_fraction_(kInitialProbationFraction) {}

std::optional<TenantId> CacheIndex::add_tenant() {
  const auto index = static_cast<std::uint32_t>(
      std::ranges::find(tenants_, false, &Tenant::is_in_use) - tenants_.begin());
  if (index >= std::numeric_limits<std::uint32_t>::max() >> quotient_bit_count_) {
    return std::nullopt;
  }
  if (index == tenants_.size()) {
    tenants_.emplace_back();
  }
  tenants_[index].is_in_use = true;
  return TenantId{index + 1};
}

void CacheIndex::set_weight(TenantId tenant_id, std::uint64_t weight, bool is_shared) {
  get_tenant(tenant_id).is_shared = is_shared;
  get_tenant(tenant_id).has_saved_weight = false;
  get_tenant(tenant_id).weight = static_cast<float>(weight);
  total_weight_ = unshared_weight_ = 0;
  for (const Tenant& tenant : tenants_) {
    total_weight_ += tenant.weight;
    unshared_weight_ += tenant.is_shared ? 0 : tenant.weight;
  }
}

std::uint64_t CacheIndex::get_shared_weight(TenantId tenant_id) const {
  const Tenant& tenant = tenants_[to_integer(tenant_id) - 1];
  return tenant.is_shared ? static_cast<std::uint64_t>(tenant.weight) : 0;
}

void CacheIndex::set_saved_weight(TenantId tenant_id, std::uint64_t weight) {
  set_weight(tenant_id, weight, /*is_shared=*/true);
  get_tenant(tenant_id).has_saved_weight = true;
}

void CacheIndex::record_activity(TenantId tenant_id, TimePoint time) {
  get_tenant(tenant_id).last_activity_time = time;
  last_activity_time_ = time;
}

std::uint64_t CacheIndex::get_entry_count(TenantId tenant_id) const {
  return tenants_[to_integer(tenant_id) - 1].entry_count;
}

void CacheIndex::remove_tenant(TenantId tenant_id) {
  CHECK(get_entry_count(tenant_id) == 0, "entry_count={}", get_entry_count(tenant_id));
  set_weight(tenant_id, 0);
  get_tenant(tenant_id) = Tenant{};
}

template <typename Visitor>
void CacheIndex::visit_entries(TenantId tenant_id, BlockRange range, Visitor visit) {
  for (std::uint64_t line = range.first / kLineBlockCount; line * kLineBlockCount < range.get_end();
       ++line) {
    const LineAddress address = get_line_address(tenant_id, line);
    CacheSet& set = sets_[address.set_index];
    std::uint64_t remaining_count =
        range.intersect({line * kLineBlockCount, kLineBlockCount}).count;
    for (std::uint32_t way = 0; remaining_count > 0; ++way) {
      way = set.find_tag(address.tag, way);
      if (way == set.get_allocated_way_count()) {
        break;
      }
      const std::uint64_t block = line * kLineBlockCount + set.get_key(way).line_offset;
      if (range.overlaps({block, 1})) {
        visit(set, address.set_index, way, block - range.first);
        --remaining_count;
      }
    }
  }
}

void CacheIndex::prefetch_sets(TenantId tenant_id, BlockRange range, bool may_insert) const {
  for (std::uint64_t line = range.first / kLineBlockCount; line * kLineBlockCount < range.get_end();
       ++line) {
    const CacheSet& set = sets_[get_line_address(tenant_id, line).set_index];
    set.prefetch_keys();
    if (may_insert) {
      set.prefetch_ghosts();
    }
  }
}

void CacheIndex::find_blocks(TenantId tenant_id, BlockRange range,
                             std::uint64_t first_counted_block, std::span<BlockLocation> locations,
                             std::uint64_t step_end) {
  get_tenant(tenant_id).update_budget.record_reads(
      range.get_end() - std::clamp(first_counted_block, range.first, range.get_end()));
  visit_entries(tenant_id, range,
                [&](CacheSet& set, std::uint64_t set_index, std::uint32_t way, std::size_t offset) {
                  locations[offset] = {get_slot(set_index, way), set.get_checksum(way)};
                  const std::uint64_t block = range.first + offset;
                  if (block >= first_counted_block && step_end == 0) {
                    if (set.record_hit(way)) {
                      get_tenant(tenant_id).fill_admission.record_reuse();
                    }
                  } else if (block >= first_counted_block && block < step_end) {
                    set.record_descending_hit(way);
                  }
                });
}

LineSlots CacheIndex::write_blocks(TenantId tenant_id, BlockRange range,
                                   std::span<const std::uint32_t> checksums, bool may_admit) {
  Tenant& tenant = get_tenant(tenant_id);
  const bool can_update = tenant.update_budget.can_update(tenant.entry_count);
  LineSlots slots;
  slots.fill(kNoSlot);
  visit_entries(tenant_id, range,
                [&](CacheSet& set, std::uint64_t set_index, std::uint32_t way, std::size_t offset) {
                  if (!can_update) {
                    demote_to_ghost(set, way);
                    return;
                  }
                  tenant.update_budget.record_write();
                  set.set_checksum(way, checksums[offset]);
                  slots[offset] = get_slot(set_index, way);
                });
  for (std::uint64_t offset = 0; may_admit && offset < range.count; ++offset) {
    if (slots[offset] == kNoSlot && can_admit_writes(tenant_id)) {
      slots[offset] =
          insert_block(tenant_id, range.first + offset, checksums[offset], FillCause::kWrite);
    }
  }
  // An admission can also have evicted another block of `range`, and reused its slot.
  return std::ranges::count(slots, kNoSlot) + 1 < kLineBlockCount ? gather_blocks(tenant_id, range)
                                                                  : slots;
}

LineSlots CacheIndex::gather_blocks(TenantId tenant_id, BlockRange range) {
  const std::uint64_t set_index =
      get_line_address(tenant_id, range.first / kLineBlockCount).set_index;
  CacheSet& set = sets_[set_index];
  LineWays ways;
  visit_entries(tenant_id, range, [&](CacheSet&, std::uint64_t, std::uint32_t way, std::size_t) {
    ways.push_back(way);
  });
  // The tenant's own reservation counts too, since a neighbour may fill the ways that it leaves.
  const auto is_protected = [&](std::uint32_t tag) {
    return is_within_reservation(get_tenant(get_tenant_id(tag)));
  };
  gather_entries(set, get_way_count(set_index), ways, is_protected,
                 [&](std::uint32_t way) { demote_to_ghost(set, way); });
  LineSlots slots;
  slots.fill(kNoSlot);
  for (const std::uint32_t way : ways) {
    slots[set.get_key(way).line_offset - range.first % kLineBlockCount] = get_slot(set_index, way);
  }
  return slots;
}

bool CacheIndex::has_unused_space(std::uint64_t set_index) const {
  const CacheSet& set = sets_[set_index];
  const std::uint32_t way_count = get_way_count(set_index);
  return set.get_entry_count() + (set.has_evicted() ? get_spare_way_limit(way_count) : 0) <
         way_count;
}

std::uint64_t CacheIndex::insert_block(TenantId tenant_id, std::uint64_t block,
                                       std::uint32_t checksum, FillCause cause) {
  BlockLocation location;
  find_blocks(tenant_id, {block, 1}, block + 1, {&location, 1});
  if (location.is_resident()) {
    return kNoSlot;
  }
  const LineAddress address = get_line_address(tenant_id, block / kLineBlockCount);
  const CacheSet::Key key{address.tag, static_cast<std::uint32_t>(block % kLineBlockCount)};
  CacheSet& set = sets_[address.set_index];
  set_heap_size_bytes_ -= set.get_heap_size_bytes();
  const std::optional<Insertion> insertion = choose_insertion(address, key, cause);
  const std::uint32_t preferred_way = find_preferred_way(tenant_id, block, address.set_index);
  std::uint64_t slot = kNoSlot;
  if (insertion &&
      (set.get_entry_count() < get_way_count(address.set_index) ||
       evict_entry(set, tenant_id, insertion->queue == CacheSet::Queue::kStream, preferred_way))) {
    const std::uint32_t way =
        set.insert_entry(key, checksum, insertion->queue, insertion->is_referenced, preferred_way);
    slot = get_slot(address.set_index, way);
    last_insertion_ = {tenant_id, way, block};
    record_entry(set, way);
  }
  set_heap_size_bytes_ += set.get_heap_size_bytes();
  return slot;
}

std::uint32_t CacheIndex::find_preferred_way(TenantId tenant_id, std::uint64_t block,
                                             std::uint64_t set_index) const {
  const std::uint32_t way = last_insertion_.way + 1;
  const bool is_adjacent = tenant_id == last_insertion_.tenant_id &&
                           block == last_insertion_.block + 1 && block % kLineBlockCount != 0 &&
                           way % kLineBlockCount != 0;
  // The log may have taken that way since.
  return is_adjacent && way < get_way_count(set_index) ? way : kMaxWayCount;
}

void CacheIndex::remove_blocks(TenantId tenant_id, BlockRange range) {
  visit_entries(tenant_id, range,
                [&](CacheSet& set, std::uint64_t, std::uint32_t way, std::size_t) {
                  remove_entry(set, way);
                });
}

void CacheIndex::remove_blocks_in_set(TenantId tenant_id, BlockRange range,
                                      std::uint64_t set_index) {
  CacheSet& set = sets_[set_index];
  for (std::uint32_t way = 0; way < set.get_allocated_way_count(); ++way) {
    const CacheSet::Key key = set.get_key(way);
    if (get_tenant_id(key.tag) == tenant_id && range.overlaps({get_block(set_index, key), 1})) {
      remove_entry(set, way);
    }
  }
}

void CacheIndex::record_entry(const CacheSet& set, std::uint32_t way) {
  ++get_tenant(get_tenant_id(set.get_key(way).tag)).entry_count;
  mark_set_used(set, way);
}

void CacheIndex::mark_set_used(const CacheSet& set, std::uint32_t way) {
  boost::dynamic_bitset<>& used_sets =
      get_tenant(get_tenant_id(set.get_key(way).tag)).used_sets[to_integer(set.get_queue(way))];
  if (used_sets.empty()) {
    used_sets.resize(sets_.size());
  }
  used_sets.set(static_cast<std::size_t>(&set - sets_.data()));
}

void CacheIndex::update_set_usage(const CacheSet& set, std::uint32_t way, CacheSet::Queue queue) {
  const TenantId tenant_id = get_tenant_id(set.get_key(way).tag);
  // The next way usually has the same line, which ends the search.
  const std::uint32_t way_mask = set.get_allocated_way_count() - 1;
  for (std::uint32_t other = (way + 1) & way_mask; other != way; other = (other + 1) & way_mask) {
    if (get_tenant_id(set.get_key(other).tag) == tenant_id && set.get_queue(other) == queue) {
      return;
    }
  }
  get_tenant(tenant_id).used_sets[to_integer(queue)].reset(
      static_cast<std::size_t>(&set - sets_.data()));
}

std::uint64_t CacheIndex::find_used_set(TenantId tenant_id, std::uint64_t set_index,
                                        CacheSet::Queue queue) const {
  const boost::dynamic_bitset<>& used_sets =
      tenants_[to_integer(tenant_id) - 1].used_sets[to_integer(queue)];
  return std::min(set_index == 0 ? used_sets.find_first() : used_sets.find_next(set_index - 1),
                  sets_.size());
}

std::vector<std::uint64_t> CacheIndex::list_blocks_in_set(TenantId tenant_id,
                                                          std::uint64_t set_index,
                                                          CacheSet::Queue queue) const {
  std::vector<std::uint64_t> blocks;
  const CacheSet& set = sets_[set_index];
  for (std::uint32_t way = 0; way < set.get_allocated_way_count(); ++way) {
    if (get_tenant_id(set.get_key(way).tag) == tenant_id && set.get_queue(way) == queue) {
      blocks.push_back(get_block(set_index, set.get_key(way)));
    }
  }
  return blocks;
}

bool CacheIndex::move_start_offset(std::uint64_t offset) {
  const std::uint64_t first_slot = std::min(divide_rounding_up(offset, kBlockSize), end_slot_);
  const std::uint64_t target_count =
      std::min((end_slot_ - first_slot) / kLineBlockCount, kStripeCount * sets_.size());
  for (std::uint64_t step = 0; step < kGroupsPerStep && group_count_ > target_count; ++step) {
    --group_count_;
    CacheSet& set = sets_[sets_.size() - 1 - group_count_ % sets_.size()];
    const auto first_way =
        static_cast<std::uint32_t>(group_count_ / sets_.size() * kLineBlockCount);
    const std::uint32_t end_way =
        std::min(first_way + kLineBlockCount, set.get_allocated_way_count());
    for (std::uint32_t way = first_way; way < end_way; ++way) {
      if (set.get_key(way).tag != 0) {
        remove_entry(set, way);
      }
    }
  }
  group_count_ = std::max(group_count_, target_count);
  return group_count_ == target_count;
}

void CacheIndex::visit_set(
    std::uint64_t set_index,
    absl::FunctionRef<void(TenantId, std::uint64_t slot, const CacheSet::Entry&)> visit) const {
  const CacheSet& set = sets_[set_index];
  for (std::uint32_t way = 0; way < set.get_allocated_way_count(); ++way) {
    if (const CacheSet::Entry entry = set.get_entry(way); entry.tag != 0) {
      visit(get_tenant_id(entry.tag), get_slot(set_index, way), entry);
    }
  }
}

bool CacheIndex::restore_tenant(TenantId tenant_id) {
  const std::uint32_t id = to_integer(tenant_id);
  if (id == 0 || id > std::numeric_limits<std::uint32_t>::max() >> quotient_bit_count_) {
    return false;
  }
  tenants_.resize(std::max<std::size_t>(tenants_.size(), id));
  return !std::exchange(get_tenant(tenant_id).is_in_use, true);
}

void CacheIndex::restore_entry(std::uint64_t set_index, const CacheSet::Entry& entry) {
  const TenantId tenant_id = get_tenant_id(entry.tag);
  if (set_index >= sets_.size() || entry.way >= get_way_count(set_index) ||
      to_integer(tenant_id) - 1 >= tenants_.size() || !get_tenant(tenant_id).is_in_use) {
    return;
  }
  CacheSet& set = sets_[set_index];
  set_heap_size_bytes_ -= set.get_heap_size_bytes();
  if (set.restore_entry(entry)) {
    record_entry(set, entry.way);
  }
  set_heap_size_bytes_ += set.get_heap_size_bytes();
}

std::uint64_t CacheIndex::get_size_bytes() const {
  return sets_.size() * sizeof(CacheSet) + set_heap_size_bytes_ +
         tenants_.capacity() * sizeof(Tenant) +
         tenants_.size() * sets_.size() * CacheSet::kQueueCount / 8;
}

CacheIndex::LineAddress CacheIndex::get_line_address(TenantId tenant_id, std::uint64_t line) const {
  CHECK(line <= kMaxLine, "line={}", line);
  const std::uint32_t tag = to_integer(tenant_id) << quotient_bit_count_ |
                            static_cast<std::uint32_t>(line / sets_.size());
  return {(line + compute_first_set(tag, sets_.size())) % sets_.size(), tag};
}

std::uint64_t CacheIndex::get_block(std::uint64_t set_index, CacheSet::Key key) const {
  const std::uint64_t quotient = key.tag & ((1U << quotient_bit_count_) - 1);
  const std::uint64_t remainder =
      (set_index + sets_.size() - compute_first_set(key.tag, sets_.size())) % sets_.size();
  return (quotient * sets_.size() + remainder) * kLineBlockCount + key.line_offset;
}

std::uint64_t CacheIndex::get_slot(std::uint64_t set_index, std::uint32_t way) const {
  // Within a stripe, slots ascend with the set index, so consecutive lines can be adjacent.
  const std::uint64_t group = way / kLineBlockCount * sets_.size() + sets_.size() - 1 - set_index;
  return end_slot_ - (group + 1) * kLineBlockCount + way % kLineBlockCount;
}

std::uint32_t CacheIndex::get_way_count(std::uint64_t set_index) const {
  return static_cast<std::uint32_t>((group_count_ + set_index) / sets_.size() * kLineBlockCount);
}

bool CacheIndex::is_within_reservation(const Tenant& tenant) const {
  return static_cast<double>(tenant.entry_count) *
                 (tenant.is_shared ? total_weight_ : unshared_weight_) <
             kReservedFraction * static_cast<double>(get_slot_count()) * tenant.weight &&
         last_activity_time_ - tenant.last_activity_time < kReservationTimeout;
}

bool CacheIndex::can_admit_writes(TenantId tenant_id) const {
  const Tenant& tenant = tenants_[to_integer(tenant_id) - 1];
  return tenant.write_credit > 0 && tenant.update_budget.can_admit(tenant.entry_count);
}

std::uint32_t CacheIndex::compute_probation_target(const CacheSet& set) const {
  return static_cast<std::uint32_t>(probation_fraction_ * set.get_entry_count());
}

bool CacheIndex::evict_entry(CacheSet& set, TenantId inserting_tenant_id, bool is_stream,
                             std::uint32_t preferred_way) {
  const bool should_keep_unread = is_stream || ++eviction_count_ % kUnreadEvictionInterval != 0;
  const CacheSet::Targets targets{
      .stream_count = is_stream ? kStreamTargetCount : 0,
      .unread_stream_count = should_keep_unread ? kStreamTargetCount : 0,
      .probation_count = compute_probation_target(set)};
  const auto is_protected = [&](std::uint32_t tag) {
    const TenantId tenant_id = get_tenant_id(tag);
    const Tenant& tenant = get_tenant(tenant_id);
    return tenant_id != inserting_tenant_id && is_within_reservation(tenant) &&
           !(tenant.has_saved_weight && is_within_reservation(get_tenant(inserting_tenant_id)));
  };
  const auto record_promotion = [&](std::uint32_t promoted_way, CacheSet::Queue previous_queue) {
    update_set_usage(set, promoted_way, previous_queue);
    mark_set_used(set, promoted_way);
  };
  const bool can_replace_preferred_way = preferred_way < kMaxWayCount && !is_stream &&
                                         set.can_extend_run_to(preferred_way) &&
                                         !is_protected(set.get_key(preferred_way).tag);
  const std::optional<std::uint32_t> way =
      can_replace_preferred_way ? preferred_way
                                : set.choose_victim(targets, is_protected, record_promotion);
  if (!way) {
    return false;
  }
  set.record_ghost(*way);
  remove_entry(set, *way);
  return true;
}

std::optional<CacheIndex::Insertion> CacheIndex::choose_insertion(LineAddress address,
                                                                  CacheSet::Key key,
                                                                  FillCause cause) {
  using enum CacheSet::Queue;
  CacheSet& set = sets_[address.set_index];
  Tenant& tenant = get_tenant(get_tenant_id(key.tag));
  const bool is_full = set.get_entry_count() >= get_way_count(address.set_index);
  if (cause == FillCause::kWrite && !can_admit_writes(get_tenant_id(key.tag))) {
    return std::nullopt;
  }
  const std::optional<GhostLists::List> ghost = set.take_ghost(key);
  if (cause == FillCause::kWrite) {
    if (!ghost && !has_unused_space(address.set_index)) {
      return std::nullopt;
    }
    --tenant.write_credit;
    tenant.update_budget.record_write();
    return Insertion{ghost == GhostLists::List::kMain ? kMain : kProbation,
                     ghost == GhostLists::List::kProbation};
  }
  tenant.write_credit = static_cast<std::uint16_t>(
      std::min(tenant.write_credit + kWriteCreditPerMiss, kMaxWriteCredit));
  if (cause == FillCause::kFrequentImport) {
    return Insertion{kMain, true};
  }
  // One lookup in 300 is a fingerprint collision, which over a long scan would add up to a large
  // part of the cache. A stream therefore needs consecutive matches.
  const bool is_sequential = cause != FillCause::kRandomRead;
  const bool is_confirmed =
      !is_sequential || std::exchange(tenant.was_ghost_hit, ghost.has_value());
  // A descending stream meets the ghosts of an ascending one however long the two are.
  const bool is_reversal =
      cause == FillCause::kDescendingRead && ghost == GhostLists::List::kProbation;
  if (ghost && is_confirmed && !is_reversal) {
    if (!is_sequential || ghost == GhostLists::List::kMain) {
      adapt_probation_fraction(set, *ghost);
    }
    // A block that was in the main queue before survives one more pass of its hand.
    return Insertion{kMain, ghost == GhostLists::List::kMain};
  }
  if (is_sequential) {
    // A descending stream's blocks count as unread, so that they leave no ghosts either.
    return Insertion{kStream, cause == FillCause::kSequentialRead};
  }
  if (is_full) {
    if (!admits_first_miss(tenant, address)) {
      set.add_ghost(key, GhostLists::List::kProbation);
      return std::nullopt;
    }
    tenant.fill_admission.record_fill();
  }
  const bool is_sampled =
      is_full && set.get_probation_count() > compute_probation_target(set) + kSamplingMarginCount &&
      compute_hash(address.set_index << 32 | address.tag, kSamplingInterval) == 0;
  return Insertion{is_sampled ? kMain : kProbation, !is_sampled};
}

// The blocks of a line get the same answer, which changes each time the cache has turned over.
bool CacheIndex::admits_first_miss(const Tenant& tenant, LineAddress address) const {
  constexpr std::uint64_t kSampleCount = 1024;
  const std::uint64_t sample = compute_hash(
      ~(address.set_index << 32 | address.tag) ^ (eviction_count_ / (get_slot_count() + 1) << 54),
      kSampleCount);
  return tenant.fill_admission.is_admitted(static_cast<float>(sample) / kSampleCount) ||
         is_within_reservation(tenant);
}

// A ghost hit is a miss that a larger queue would have avoided. As in ARC, it weighs more if its
// list is the shorter one. Without that weight the probation queue always grows to its maximum.
void CacheIndex::adapt_probation_fraction(const CacheSet& set, GhostLists::List ghost_list) {
  const double main_ratio = (set.get_ghost_count(GhostLists::List::kMain) + 1.0) /
                            (set.get_ghost_count(GhostLists::List::kProbation) + 1.0);
  const double block_count = ghost_list == GhostLists::List::kProbation
                                 ? std::max(1.0, main_ratio)
                                 : -std::max(1.0, 1 / main_ratio);
  probation_fraction_ =
      std::clamp(probation_fraction_ + block_count / static_cast<double>(get_slot_count() + 1),
                 kMinProbationFraction, kMaxProbationFraction);
}

void CacheIndex::demote_to_ghost(CacheSet& set, std::uint32_t way) {
  set_heap_size_bytes_ -= set.get_heap_size_bytes();
  set.record_ghost(way);
  set_heap_size_bytes_ += set.get_heap_size_bytes();
  remove_entry(set, way);
}

void CacheIndex::remove_entry(CacheSet& set, std::uint32_t way) {
  --get_tenant(get_tenant_id(set.get_key(way).tag)).entry_count;
  update_set_usage(set, way, set.get_queue(way));
  set.remove_entry(way);
}

}  // namespace twinblk
