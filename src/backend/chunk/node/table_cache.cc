#include "backend/chunk/node/table_cache.h"

#include "backend/node/common/sector_errors.h"

namespace twinblk::storage {
namespace {

// Bounds the work of one insertion when most tables are in use.
constexpr int kMaxClockSteps = 32;

}  // namespace

TableCache::TableCache(Device& device, const Geometry& geometry, const DeviceLayout& layout,
                       std::uint64_t capacity_bytes)
    : device_(&device),
      entry_count_(geometry.chunk_block_count),
      layout_(layout),
      capacity_(std::max<std::size_t>(capacity_bytes / layout.table_bytes, 1)) {}

TableReference TableCache::insert_table(std::uint32_t table_index) {
  for (int step = 0; step < kMaxClockSteps && clock_.size() >= capacity_; ++step) {
    const auto entry = tables_.find(clock_.front());
    clock_.pop_front();
    const TableReference& table = entry->second;
    if (table && (table.use_count() > 1 || std::exchange(table->is_recently_used, false))) {
      clock_.push_back(entry->first);
    } else {
      tables_.erase(entry);
    }
  }
  const auto [entry, is_new] =
      tables_.insert_or_assign(table_index, std::make_shared<BlockTable>());
  if (is_new) {
    clock_.push_back(table_index);
  }
  return entry->second;
}

TableReference TableCache::get_table(std::uint32_t table_index) {
  if (const auto entry = tables_.find(table_index); entry != tables_.end() && entry->second) {
    entry->second->is_recently_used = true;
    return entry->second;
  }
  TableReference table = insert_table(table_index);
  loads_.add_task(load_table(table_index, table));
  return table;
}

Future<> TableCache::load_table(std::uint32_t table_index, TableReference table) {
  const Result<MetadataRead> bytes = co_await read_metadata(
      *device_, layout_.tables_offset + table_index * layout_.table_bytes, layout_.table_bytes);
  table->entries.resize(entry_count_);
  if (bytes.is_ok()) {
    std::memcpy(static_cast<void*>(table->entries.data()), bytes->bytes.get_bytes().data(),
                entry_count_ * sizeof(BlockEntry));
  }
  table->state = bytes.is_ok() ? BlockTable::State::kUnverified : BlockTable::State::kUnreadable;
  table->loaded.notify_all();
}

TableReference TableCache::create_table(std::uint32_t table_index) {
  TableReference table = insert_table(table_index);
  table->state = BlockTable::State::kValid;
  table->entries.resize(entry_count_);
  table->dirty_begin = 0;
  table->dirty_end = entry_count_;
  dirty_tables_[table_index] = table;
  return table;
}

void TableCache::erase_table(std::uint32_t table_index) {
  dirty_tables_.erase(table_index);
  if (const auto entry = tables_.find(table_index); entry != tables_.end()) {
    entry->second = nullptr;
  }
}

void TableCache::evict_table(std::uint32_t table_index) {
  if (const auto entry = tables_.find(table_index);
      entry != tables_.end() && entry->second.use_count() == 1) {
    entry->second = nullptr;
  }
}

bool TableCache::is_current(std::uint32_t table_index, const TableReference& table) const {
  const auto entry = tables_.find(table_index);
  return entry != tables_.end() && entry->second == table;
}

void TableCache::set_entry(std::uint32_t table_index, const TableReference& table,
                           std::uint32_t block_index, const BlockEntry& entry) {
  table->entries[block_index] = entry;
  // A table that is already dirty is in dirty_tables_, or the running checkpoint has yet to write
  // it and will include this change.
  if (table->dirty_end == 0) {
    dirty_tables_[table_index] = table;
  }
  table->dirty_begin = std::min(table->dirty_begin, block_index);
  table->dirty_end = std::max(table->dirty_end, block_index + 1);
}

Future<Status> TableCache::write_table(std::uint32_t table_index, BlockTable& table) {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(table.entries));
  const std::uint64_t begin =
      std::exchange(table.dirty_begin, kNoIndex) * sizeof(BlockEntry) / kBlockSize * kBlockSize;
  const std::uint64_t end =
      divide_rounding_up(std::exchange(table.dirty_end, 0) * sizeof(BlockEntry), kBlockSize) *
      kBlockSize;
  Buffer pages = Buffer::allocate_zeroed(end - begin);
  std::copy_n(bytes.data() + begin, std::min(end, bytes.size()) - begin,
              pages.get_mutable_bytes().data());
  return device_->write(layout_.tables_offset + table_index * layout_.table_bytes + begin,
                        {std::move(pages)}, Durability::kVolatile);
}

}  // namespace twinblk::storage
