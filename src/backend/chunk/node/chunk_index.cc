#include "backend/chunk/node/chunk_index.h"

namespace twinblk::storage {
namespace {

bool is_claimed(const std::vector<bool>& is_used, std::uint32_t index) {
  return index < is_used.size() && is_used[index];
}

void claim_index(std::vector<bool>& is_used, std::uint32_t index) {
  if (index != kNoIndex) {
    is_used.resize(std::max<std::size_t>(is_used.size(), index + 1));
    is_used[index] = true;
  }
}

}  // namespace

IndexAllocator::IndexAllocator(std::uint32_t capacity, const std::vector<bool>& is_used)
    : capacity_(capacity), next_unused_(static_cast<std::uint32_t>(is_used.size())) {
  for (std::uint32_t index = next_unused_; index-- > 0;) {
    if (!is_used[index]) {
      released_.push_back(index);
    }
  }
}

std::uint32_t IndexAllocator::allocate_index() {
  CHECK(get_free_count() > 0);
  if (released_.empty()) {
    return next_unused_++;
  }
  const std::uint32_t index = released_.back();
  released_.pop_back();
  return index;
}

void ChunkIndex::load_page(std::span<const std::byte> page, std::uint32_t record_count) {
  for (std::uint32_t index = 0; index < record_count; ++index) {
    read_object(page, records_.emplace_back());
  }
}

void ChunkIndex::store_record(std::uint32_t record_index, const ChunkRecord& record) {
  records_.resize(std::max<std::size_t>(records_.size(), record_index + 1));
  records_[record_index] = record;
  dirty_pages_.insert(record_index / kRecordsPerPage);
}

bool ChunkIndex::is_valid(std::uint32_t record_index) const {
  const ChunkRecord& record = records_[record_index];
  return record.checksum.value() == record.compute_checksum(format_id_, record_index) &&
         record.group_index.value() < geometry_.group_count &&
         (!record.get_key().is_zero_range() || record.get_range().is_valid()) &&
         record.has_slot() == (record.data_block_count.value() > 0) &&
         (record.has_table() || !record.has_slot()) &&
         (!record.has_table() || record.table_index.value() < layout_.table_capacity) &&
         (!record.has_slot() || record.slot_index.value() < layout_.slot_capacity);
}

// Inserting 20 million keys in the device's order would miss the CPU cache at every tree level.
std::vector<std::uint32_t> ChunkIndex::build_index() {
  std::vector<std::uint32_t> invalid_indexes;
  std::vector<bool> used_records(records_.size());
  std::vector<std::vector<std::uint32_t>> indexes_by_group(geometry_.group_count);
  for (std::uint32_t index = 0; index < records_.size(); ++index) {
    if (!is_valid(index)) {
      invalid_indexes.push_back(index);
      used_records[index] = true;
    } else if (records_[index].is_in_use != 0) {
      indexes_by_group[records_[index].group_index.value()].push_back(index);
      used_records[index] = true;
    }
  }
  std::vector<bool> used_tables;
  std::vector<bool> used_slots;
  for (const auto& indexes : indexes_by_group) {
    std::vector<std::pair<ChunkKey, std::uint32_t>> entries;
    entries.reserve(indexes.size());
    for (const std::uint32_t index : indexes) {
      entries.emplace_back(records_[index].get_key(), index);
    }
    std::ranges::sort(entries);
    for (const auto& [key, index] : entries) {
      const ChunkRecord& record = records_[index];
      // Valid records conflict only if the device lost some writes and kept later ones.
      if (record_indexes_.contains(key) || is_claimed(used_tables, record.table_index.value()) ||
          is_claimed(used_slots, record.slot_index.value()) || overlaps_previous_range(record)) {
        invalid_indexes.push_back(index);
      } else {
        claim_index(used_tables, record.table_index.value());
        claim_index(used_slots, record.slot_index.value());
        link_record(index);
      }
    }
  }
  allocators_ = {{layout_.record_capacity, used_records},
                 {layout_.table_capacity, used_tables},
                 {layout_.slot_capacity, used_slots}};
  return invalid_indexes;
}

bool ChunkIndex::overlaps_previous_range(const ChunkRecord& record) const {
  const ChunkKey key = record.get_key();
  return key.is_zero_range() &&
         find_next_range(key.with_chunk(record.first_zero_chunk.value())).has_value();
}

void ChunkIndex::link_record(std::uint32_t record_index) {
  const ChunkRecord& record = records_[record_index];
  const ChunkKey key = record.get_key();
  if (find_record_index(key) == kNoIndex) {
    record_indexes_.emplace(key, record_index);
    if (key == ChunkKey::make_marker(key.group_index)) {
      has_marker_[key.group_index] = true;
    }
    if (key.is_marker()) {
      ++marker_count_;
    } else {
      ++volumes_[key.volume_id];
    }
  }
  group_digests_[key.group_index] += record.digest.value();
  group_slot_counts_[key.group_index] += record.has_slot() ? 1U : 0U;
  group_stored_bytes_[key.group_index] += get_stored_bytes(record);
  if (record.needs_repair != 0) {
    repair_keys_.insert(key);
  }
  if (max_batch_numbers_.size() > kMaxEpochCount) {
    max_batch_numbers_.clear();
  }
  const BlockVersion version = record.max_version.decode();
  std::uint64_t& batch_number = max_batch_numbers_[{key.volume_id, version.epoch}];
  batch_number = std::max(batch_number, version.batch_number);
}

bool ChunkIndex::may_be_last_batch(VolumeId volume_id, BlockVersion version) const {
  const auto entry = max_batch_numbers_.find({volume_id, version.epoch});
  return entry == max_batch_numbers_.end() || entry->second <= version.batch_number;
}

void ChunkIndex::unlink_record(const ChunkRecord& record) {
  const ChunkKey key = record.get_key();
  record_indexes_.erase(key);
  get_cached_index(key) = {};
  if (key == ChunkKey::make_marker(key.group_index)) {
    has_marker_[key.group_index] = false;
  }
  if (key.is_marker()) {
    --marker_count_;
  } else if (--volumes_[key.volume_id] == 0) {
    volumes_.erase(key.volume_id);
  }
}

void ChunkIndex::apply_record(std::uint32_t record_index, const ChunkRecord& record) {
  if (record_index < records_.size()) {
    const ChunkRecord& previous = records_[record_index];
    const ChunkKey key = previous.get_key();
    if (find_record_index(key) == record_index) {
      group_digests_[key.group_index] -= previous.digest.value();
      group_slot_counts_[key.group_index] -= previous.has_slot() ? 1U : 0U;
      group_stored_bytes_[key.group_index] -= get_stored_bytes(previous);
      repair_keys_.erase(key);
      if (record.is_in_use == 0 || record.get_key() != key) {
        unlink_record(previous);
      }
    }
  }
  store_record(record_index, record);
  if (record.is_in_use != 0) {
    link_record(record_index);
  }
}

ChunkIndex::CachedIndex& ChunkIndex::get_cached_index(const ChunkKey& key) const {
  return cached_indexes_[placement::combine_hash(to_integer(key.volume_id) + key.group_index,
                                                 key.chunk_index) %
                         kCachedIndexCount];
}

std::uint32_t ChunkIndex::find_record_index(const ChunkKey& key) const {
  CachedIndex& cached = get_cached_index(key);
  if (cached.record_index == kNoIndex || cached.key != key) {
    const auto entry = record_indexes_.find(key);
    if (entry == record_indexes_.end()) {
      return kNoIndex;
    }
    cached = {key, entry->second};
  }
  return cached.record_index;
}

const ChunkRecord* ChunkIndex::find_record(const ChunkKey& key) const {
  const std::uint32_t record_index = find_record_index(key);
  return record_index == kNoIndex ? nullptr : &records_[record_index];
}

const ChunkRecord* ChunkIndex::find_next_chunk(const ChunkKey& key) const {
  const auto entry = record_indexes_.lower_bound(key);
  return entry != record_indexes_.end() && entry->first < key.with_chunk(kZeroRangeBit)
             ? &records_[entry->second]
             : nullptr;
}

const ChunkRecord* ChunkIndex::find_previous_chunk(const ChunkKey& key) const {
  auto entry = record_indexes_.lower_bound(key);
  if (entry == record_indexes_.begin()) {
    return nullptr;
  }
  --entry;
  return entry->first.has_same_prefix(key) ? &records_[entry->second] : nullptr;
}

std::optional<ZeroRange> ChunkIndex::find_next_range(const ChunkKey& key) const {
  const auto entry = record_indexes_.lower_bound(key.with_chunk(kZeroRangeBit | key.chunk_index));
  if (entry == record_indexes_.end() || !entry->first.has_same_prefix(key)) {
    return std::nullopt;
  }
  return records_[entry->second].get_range();
}

std::optional<ZeroRange> ChunkIndex::find_previous_range(const ChunkKey& key) const {
  if (const auto range = find_next_range(key); range && range->first_chunk < key.chunk_index) {
    return range;
  }
  const ChunkRecord* record = find_previous_chunk(key.with_chunk(kZeroRangeBit | key.chunk_index));
  if (record == nullptr || !record->get_key().is_zero_range()) {
    return std::nullopt;
  }
  return record->get_range();
}

BlockVersion ChunkIndex::find_range_version(const ChunkKey& key) const {
  const std::optional<ZeroRange> range = find_next_range(key);
  return range && range->first_chunk <= key.chunk_index ? range->version : BlockVersion();
}

std::vector<const ChunkRecord*> ChunkIndex::list_records(const ChunkKey& first,
                                                         std::size_t max_count) const {
  std::vector<const ChunkRecord*> records;
  const ChunkKey end_key = ChunkKey::make_marker(first.group_index);
  for (auto entry = record_indexes_.lower_bound(first);
       entry != record_indexes_.end() && entry->first < end_key && records.size() < max_count;
       ++entry) {
    records.push_back(&records_[entry->second]);
  }
  return records;
}

bool ChunkIndex::has_records(std::uint32_t group_index) const {
  const auto entry = record_indexes_.lower_bound({.group_index = group_index});
  return entry != record_indexes_.end() && entry->first.group_index == group_index;
}

bool ChunkIndex::has_bad_blocks(std::uint32_t group_index) const {
  const auto key = repair_keys_.lower_bound({.group_index = group_index});
  return key != repair_keys_.end() && key->group_index == group_index;
}

void ChunkIndex::mark_all_pages_dirty() {
  for (std::uint32_t index = 0; index < records_.size(); index += kRecordsPerPage) {
    dirty_pages_.insert(index / kRecordsPerPage);
  }
}

Buffer ChunkIndex::encode_page(std::uint32_t page_index) const {
  Buffer page = Buffer::allocate_zeroed(kBlockSize);
  auto output = page.get_mutable_bytes().begin();
  const std::uint32_t end_index = std::min((page_index + 1) * kRecordsPerPage, get_record_count());
  for (std::uint32_t index = page_index * kRecordsPerPage; index < end_index; ++index) {
    const auto bytes = get_object_bytes(records_[index]);
    output = std::copy_n(bytes.data(), bytes.size(), output);
  }
  return page;
}

}  // namespace twinblk::storage
