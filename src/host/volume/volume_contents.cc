#include "host/volume/volume_contents.h"

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"

namespace twinblk {
namespace {

Future<Result<BufferList>> wait_for_buffers(VolumeKeys& keys,
                                            Future<Result<std::vector<Extent>>> read) {
  Result<std::vector<Extent>> extents = co_await read;
  co_return co_await keys.decrypt_extents(std::move(extents));
}

}  // namespace

VolumeContents::VolumeContents(ShardContext& context, LogReader& log_reader, DirtyIndex index,
                               const proto::VolumeRecord& record,
                               std::unique_ptr<BackendVolume> backend, ReadStatistics& statistics,
                               VolumeKeys& keys)
    : context_(context),
      log_reader_(log_reader),
      index_(std::move(index)),
      hidden_blocks_(index_, record),
      backend_(std::move(backend)),
      statistics_(statistics),
      keys_(keys) {}

VolumeContents::~VolumeContents() {
  while (!recent_data_.empty()) {
    evict_oldest_recent_data();
  }
}

Future<> VolumeContents::free_in_slices() {
  constexpr std::uint64_t kSliceRecordCount = 32;
  EventLoop& loop = context_.loop;
  DirtyIndex index = std::exchange(index_, DirtyIndex());
  std::deque<BlockData> recent_data = std::exchange(recent_data_, {});
  for (const BlockData& data : recent_data) {
    context_.recent_data_bytes -= data.bytes.get_size();
  }
  for (std::uint64_t count = 0; index.get_destaged_sequence() < index.get_committed_sequence();
       ++count) {
    if (count % kSliceRecordCount == 0) {
      index.trim_records(index.get_destaged_sequence());
      co_await loop.yield_to_requests();
    }
    index.mark_next_destaged();
    if (!recent_data.empty()) {
      recent_data.pop_front();
    }
  }
}

void VolumeContents::evict_oldest_recent_data() {
  context_.recent_data_bytes -= recent_data_.front().bytes.get_size();
  recent_data_.pop_front();
}

void VolumeContents::add_record(const RecordHeader& header, BlockData data) {
  index_.add_record(header);
  context_.recent_data_bytes += data.bytes.get_size();
  recent_data_.push_back(std::move(data));
  while (!recent_data_.empty() && context_.recent_data_bytes > context_.options.recent_data_bytes) {
    evict_oldest_recent_data();
  }
}

void VolumeContents::mark_next_destaged() {
  index_.mark_next_destaged();
  if (recent_data_.size() > index_.get_committed_sequence() - index_.get_destaged_sequence()) {
    evict_oldest_recent_data();
  }
}

void VolumeContents::prefetch_record(Sequence sequence) const {
  const Sequence committed = index_.get_committed_sequence();
  if (sequence <= committed && committed - sequence < recent_data_.size()) {
    recent_data_[recent_data_.size() - 1 - (committed - sequence)].bytes.prefetch_reference_count();
  }
}

bool VolumeContents::is_in_memory(Sequence sequence) const {
  return index_.get_committed_sequence() - sequence < recent_data_.size() ||
         index_.get_header(sequence).is_zero;
}

Future<Result<Extent>> VolumeContents::read_dirty_extent(const DirtyExtent& extent) {
  return is_in_memory(extent.sequence)
             ? Future<Result<Extent>>::make_ready(get_recent_extent(extent))
             : read_from_log(extent);
}

Extent VolumeContents::get_recent_extent(const DirtyExtent& extent) const {
  const RecordHeader header = index_.get_header(extent.sequence);
  const std::uint64_t age = index_.get_committed_sequence() - extent.sequence;
  Extent result{.range = extent.range};
  if (!header.is_zero) {
    result.data = recent_data_[recent_data_.size() - 1 - age].get_slice(
        extent.range.first - header.range.first, extent.range.count);
  }
  return result;
}

Future<Result<Extent>> VolumeContents::read_from_log(DirtyExtent extent) {
  Result<BlockData> data = co_await log_reader_.read_blocks(extent.sequence, extent.range);
  CO_RETURN_IF_ERROR(data);
  co_return Extent{extent.range, std::move(*data)};
}

Future<Result<BufferList>> VolumeContents::read_when_visible(BlockRange range) {
  co_await hidden_blocks_.wait_until_visible(range);
  co_return co_await read_blocks(range);
}

// A small hit completes without a coroutine frame.
Future<Result<BufferList>> VolumeContents::read_blocks(BlockRange range) {
  if (!hidden_blocks_.is_empty() && hidden_blocks_.has_block_in(range)) {
    return read_when_visible(range);
  }
  DirtyExtents dirty_extents = index_.find_extents(range);
  if (dirty_extents.empty()) {
    Future<Result<std::vector<Extent>>> read = backend_->read(range);
    return read.is_ready() ? keys_.decrypt_extents(read.take_value())
                           : wait_for_buffers(keys_, std::move(read));
  }
  if (const DirtyExtent& dirty = dirty_extents.front();
      dirty.range == range && is_in_memory(dirty.sequence)) {
    statistics_.hit_bytes += range.get_size_bytes();
    Extent extent = get_recent_extent(dirty);
    if (range.count > kMaxSmallBlockCount || !keys_.has_key(extent.data.key_id)) {
      return keys_.decrypt_extents(std::vector{std::move(extent)});
    }
    BufferList buffers;
    keys_.append_plaintext(buffers, extent);
    return Future<Result<BufferList>>::make_ready(std::move(buffers));
  }
  return read_parts(range, std::move(dirty_extents));
}

Future<Result<BufferList>> VolumeContents::read_parts(BlockRange range,
                                                      DirtyExtents dirty_extents) {
  // Each short clean range is read from the cache at once.
  constexpr std::size_t kCleanRangesPerSlice = 4;
  // Clean blocks, if any, followed by dirty ones, if any.
  struct Part {
    BlockRange clean_range;
    Future<Result<std::vector<Extent>>> clean;
    DirtyExtent dirty_extent;
    Future<Result<Extent>> dirty;
  };
  std::vector<Part> parts;
  parts.reserve(dirty_extents.size() + 1);
  std::uint64_t next_block = range.first;
  for (const DirtyExtent& extent : dirty_extents) {
    Part& part = parts.emplace_back();
    part.clean_range = {next_block, extent.range.first - next_block};
    part.dirty_extent = extent;
    part.dirty = read_dirty_extent(extent);
    statistics_.hit_bytes += extent.range.get_size_bytes();
    next_block = extent.range.get_end();
  }
  parts.emplace_back().clean_range = {next_block, range.get_end() - next_block};
  // These may start later, since the backend only ever gains newer committed contents.
  std::size_t clean_count = 0;
  for (Part& part : parts) {
    if (part.clean_range.count > 0) {
      if (clean_count > 0 && clean_count % kCleanRangesPerSlice == 0) {
        co_await context_.loop.yield_to_small_requests();
      }
      ++clean_count;
      part.clean = backend_->read(part.clean_range);
    }
  }

  std::vector<Extent> extents;
  for (Part& part : parts) {
    if (part.clean_range.count > 0) {
      Result<std::vector<Extent>> clean = co_await part.clean;
      CO_RETURN_IF_ERROR(clean);
      std::ranges::move(*clean, std::back_inserter(extents));
    }
    if (part.dirty.is_pending() || part.dirty.is_ready()) {
      Result<Extent> extent = co_await part.dirty;
      if (!extent.is_ok() && part.dirty_extent.sequence <= index_.get_destaged_sequence()) {
        // The record was trimmed while the read waited. The other parts keep their progress.
        Result<BufferList> current = co_await read_blocks(part.dirty_extent.range);
        CO_RETURN_IF_ERROR(current);
        extents.push_back({part.dirty_extent.range, {.bytes = concatenate_buffers(*current)}});
        continue;
      }
      CO_RETURN_IF_ERROR(extent);
      extents.push_back(*std::move(extent));
    }
  }
  co_return co_await keys_.decrypt_extents(std::move(extents));
}

Future<Result<std::vector<BlockRange>>> VolumeContents::find_allocated_ranges(BlockRange range) {
  co_await hidden_blocks_.wait_until_visible(range);
  // The index is read first: a block that leaves it later is on the backend by then.
  std::vector<BlockRange> written;
  std::vector<BlockRange> zeroed;
  for (const DirtyExtent& extent : index_.find_extents(range)) {
    (index_.get_header(extent.sequence).is_zero ? zeroed : written).push_back(extent.range);
  }
  auto destaged = co_await backend_->find_allocated_ranges(range);
  if (!destaged.is_ok() || (written.empty() && zeroed.empty())) {
    co_return std::move(destaged);
  }
  std::vector<BlockRange> allocated(written.size() + destaged->size());
  std::ranges::merge(written, *destaged, allocated.begin(), {}, &BlockRange::first,
                     &BlockRange::first);
  co_return subtract_ranges(merge_ranges(std::move(allocated)), zeroed);
}

}  // namespace twinblk
