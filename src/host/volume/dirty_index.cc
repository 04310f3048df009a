#include "host/volume/dirty_index.h"

#include <algorithm>

namespace twinblk {
namespace {

constexpr std::size_t kMinExtentCountForTable = 64;

}  // namespace

Sequence DirtyIndex::expand_sequence(std::uint32_t low_bits) const {
  return trim_sequence_ + (low_bits - narrow_to_32_bits(to_integer(trim_sequence_)));
}

const DirtyIndex::RecordEntry& DirtyIndex::get_record(Sequence sequence) const {
  return records_.at(sequence - trim_sequence_ - 1);
}

RecordHeader DirtyIndex::get_header(Sequence sequence) const {
  const RecordEntry& record = get_record(sequence);
  return {{record.first_block, record.block_count}, record.is_zero != 0};
}

// Neighbouring blocks get neighbouring entries, and blocks at a large stride different ones.
std::size_t DirtyIndex::get_table_index(std::uint64_t block) {
  return (block + block / kTableEntryCount * 0x9E3779B1) % kTableEntryCount;
}

absl::InlinedVector<std::uint32_t, 8> DirtyIndex::find_table_entries(BlockRange range) const {
  absl::InlinedVector<std::uint32_t, 8> indexes;
  if (!table_.empty() && range.count <= kTableEntryCount) {
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      if (const std::size_t index = get_table_index(block);
          table_[index].block_plus_one == block + 1) {
        indexes.push_back(narrow_to_32_bits(index));
      }
    }
    return indexes;
  }
  for (std::uint32_t index = 0; index < table_.size(); ++index) {
    if (table_[index].block_plus_one > range.first &&
        table_[index].block_plus_one <= range.get_end()) {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes, {}, [&](std::uint32_t index) { return table_[index].block_plus_one; });
  return indexes;
}

void DirtyIndex::insert_into_table(std::uint32_t block) {
  TableEntry& entry = table_[get_table_index(block)];
  if (entry.block_plus_one != 0 && entry.block_plus_one != block + 1) {
    assign_range(extents_, {entry.block_plus_one - 1, 1},
                 ExtentEntry{.sequence_low_bits = entry.sequence_low_bits});
    records_.at(expand_sequence(entry.sequence_low_bits) - trim_sequence_ - 1).is_in_tree = 1;
  }
  entry = {block + 1, narrow_to_32_bits(to_integer(committed_sequence_))};
}

void DirtyIndex::add_record(const RecordHeader& header) {
  const std::uint32_t first = narrow_to_32_bits(header.range.first);
  const bool is_in_tree = header.range.count != 1 || table_.empty();
  ++committed_sequence_;
  committed_data_blocks_ += header.is_zero ? 1 : header.range.count;
  records_.push_back({first, narrow_to_32_bits(header.range.count) & 0x3FFFFFFFU, is_in_tree,
                      header.is_zero, committed_data_blocks_});
  if (!is_in_tree) {
    insert_into_table(first);
    return;
  }
  for (const std::uint32_t index : find_table_entries(header.range)) {
    table_[index] = {};
  }
  assign_range(extents_, header.range,
               ExtentEntry{first, narrow_to_32_bits(to_integer(committed_sequence_))});
  if (table_.empty() && extents_.size() >= kMinExtentCountForTable) {
    table_.resize(kTableEntryCount);
  }
}

void DirtyIndex::mark_next_destaged() {
  const RecordEntry& record = get_record(++destaged_sequence_);
  const BlockRange range{record.first_block, record.block_count};
  destaged_data_blocks_ = record.cumulative_data_blocks;
  if (record.is_in_tree == 0) {
    TableEntry& entry = table_[get_table_index(range.first)];
    if (entry.sequence_low_bits == narrow_to_32_bits(to_integer(destaged_sequence_))) {
      entry = {};
    }
    return;
  }
  auto extent = extents_.lower_bound(narrow_to_32_bits(range.first));
  while (extent != extents_.end() && extent->second.first_block < range.get_end()) {
    const bool is_latest = expand_sequence(extent->second.sequence_low_bits) == destaged_sequence_;
    extent = is_latest ? extents_.erase(extent) : std::next(extent);
  }
}

void DirtyIndex::trim_records(Sequence sequence) {
  CHECK(sequence <= destaged_sequence_, "sequence={} exceeds destaged_sequence={}", sequence,
        destaged_sequence_);
  if (sequence > trim_sequence_) {
    trimmed_data_blocks_ = get_cumulative_data_blocks(sequence);
    records_.erase(records_.begin(),
                   records_.begin() + static_cast<std::ptrdiff_t>(sequence - trim_sequence_));
    trim_sequence_ = sequence;
  }
}

DirtyExtents DirtyIndex::find_extents(BlockRange range) const {
  DirtyExtents result;
  std::uint64_t next_block = range.first;
  for (const std::uint32_t index : find_table_entries(range)) {
    const TableEntry& entry = table_[index];
    const std::uint64_t block = entry.block_plus_one - 1;
    append_tree_extents({next_block, block - next_block}, result);
    result.push_back({{block, 1}, expand_sequence(entry.sequence_low_bits)});
    next_block = block + 1;
  }
  append_tree_extents({next_block, range.get_end() - next_block}, result);
  return result;
}

void DirtyIndex::append_tree_extents(BlockRange range, DirtyExtents& result) const {
  if (range.count == 0) {
    return;
  }
  for (auto extent = extents_.lower_bound(narrow_to_32_bits(range.first));
       extent != extents_.end() && extent->second.first_block < range.get_end(); ++extent) {
    const ExtentEntry& entry = extent->second;
    const BlockRange whole{entry.first_block, extent->first - entry.first_block + 1ULL};
    result.push_back({whole.intersect(range), expand_sequence(entry.sequence_low_bits)});
  }
}

}  // namespace twinblk
