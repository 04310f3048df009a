#include "host/frontend/overwrite_tracker.h"

#include <absl/cleanup/cleanup.h>

namespace twinblk {
namespace {

// About 4 MiB each. A repeated write does not omit the blocks of further overwrites.
constexpr std::size_t kMaxRangeCount = 65536;
constexpr std::size_t kMaxPartialOverwriteCount = 32768;

boost::icl::discrete_interval<std::uint64_t> make_interval(ByteRange range) {
  return boost::icl::discrete_interval<std::uint64_t>::right_open(range.offset,
                                                                  range.offset + range.size_bytes);
}

ByteRange get_whole_blocks(ByteRange range) {
  const std::uint64_t first = divide_rounding_up(range.offset, kBlockSize);
  const std::uint64_t end = (range.offset + range.size_bytes) / kBlockSize;
  return first < end ? to_byte_range({first, end - first}) : ByteRange{};
}

void append_part(std::vector<ByteRange>& parts, std::uint64_t offset, std::uint64_t end) {
  if (offset < end) {
    parts.push_back({offset, end - offset});
  }
}

}  // namespace

std::shared_ptr<OverwriteTracker> OverwriteTracker::start_tracking(BlockVolume& volume) {
  volume_ = &volume;
  return {this, [](OverwriteTracker* tracker) {
            tracker->volume_ = nullptr;
            tracker->counters_.clear();
            tracker->partial_overwrites_.clear();
            tracker->pending_partial_blocks_.clear();
          }};
}

std::size_t OverwriteTracker::PartialOverwrite::hash_sector(
    std::uint64_t offset, std::span<const std::byte> bytes) const {
  std::string unchanged(kHashedSectorBytes, '\0');
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (!range.overlaps({offset + index, 1})) {
      unchanged[index] = static_cast<char>(bytes[index]);
    }
  }
  return std::hash<std::string>()(unchanged);
}

bool OverwriteTracker::PartialOverwrite::matches_write(ByteRange write_range,
                                                       const Buffer& data) const {
  const ByteRange part = limit_to_blocks(write_range, get_covering_blocks(range));
  for (std::uint64_t offset = part.offset; offset < part.offset + part.size_bytes;
       offset += kHashedSectorBytes) {
    std::span<const std::byte> bytes;
    if (!data.is_empty()) {
      bytes = data.get_bytes().subspan(offset - write_range.offset, kHashedSectorBytes);
    }
    if (hash_sector(offset, bytes) != sector_hashes.at(offset % kBlockSize / kHashedSectorBytes)) {
      return false;
    }
  }
  return true;
}

// A read shows the contents before a modification only if that is the block's sole one.
bool OverwriteTracker::should_record_partial_block(ByteRange block, FetchCounter counter) const {
  const auto [first, end] = partial_overwrites_.equal_range(block.offset / kBlockSize);
  return partial_overwrites_.size() < kMaxPartialOverwriteCount &&
         std::none_of(
             first, end, [&](const auto& entry) { return entry.second.counter >= counter; }) &&
         std::ranges::none_of(
             pending_,
             [&](const PendingOverwrite& overwrite) { return overwrite.range.overlaps(block); });
}

Future<Status> OverwriteTracker::record_result(ByteRange range, Future<Status> modification,
                                               FetchCounter counter) {
  pending_partial_blocks_.remove_if(
      [&](const PendingPartialBlock& partial) { return partial.block.overlaps(range); });
  const ByteRange whole_blocks = get_whole_blocks(range);
  const BlockRange blocks = get_covering_blocks(range);
  std::array<PendingPartialBlock, 2> edges;
  for (std::uint64_t index = 0; index < std::min<std::uint64_t>(blocks.count, 2); ++index) {
    PendingPartialBlock& edge = edges.at(index);
    edge.block = to_byte_range({index == 0 ? blocks.first : blocks.get_end() - 1, 1});
    edge.counter = counter;
    if (!edge.block.overlaps(whole_blocks) && should_record_partial_block(edge.block, counter)) {
      pending_partial_blocks_.push_back(edge);
    }
  }
  PendingOverwrite overwrite;
  overwrite.range = range;
  overwrite.whole_blocks = counters_.iterative_size() < kMaxRangeCount ? whole_blocks : ByteRange{};
  overwrite.counter = counter;
  pending_.push_back(overwrite);
  const absl::Cleanup notify_waiters = [&] { changed_.notify_all(); };

  const Status status = co_await modification;
  CO_RETURN_IF_ERROR(status);
  if (volume_ != nullptr) {
    counters_.add(std::pair(make_interval(overwrite.whole_blocks), to_integer(counter)));
  }
  for (const PendingPartialBlock& edge : edges) {
    if (!edge.is_linked()) {
      continue;
    }
    const Result<BufferList> contents = co_await volume_->read(edge.block);
    if (contents.is_ok() && edge.is_linked()) {
      const Buffer bytes = concatenate_buffers(*contents);
      PartialOverwrite partial{limit_to_blocks(range, get_covering_blocks(edge.block)), counter};
      for (std::size_t offset = 0; offset < kBlockSize; offset += kHashedSectorBytes) {
        partial.sector_hashes.at(offset / kHashedSectorBytes) = partial.hash_sector(
            edge.block.offset + offset, bytes.get_bytes().subspan(offset, kHashedSectorBytes));
      }
      partial_overwrites_.emplace(edge.block.offset / kBlockSize, partial);
    }
  }
  co_return status;
}

bool OverwriteTracker::has_pending_overwrite(ByteRange range, FetchCounter counter) const {
  const std::vector<ByteRange> parts = list_uncovered_parts(range, counter);
  const auto may_omit_part = [&](ByteRange blocks, FetchCounter overwrite_counter) {
    return overwrite_counter > counter && blocks.overlaps(range) &&
           std::ranges::any_of(parts, [&](ByteRange part) { return part.overlaps(blocks); });
  };
  return std::ranges::any_of(pending_,
                             [&](const PendingOverwrite& overwrite) {
                               return may_omit_part(overwrite.whole_blocks, overwrite.counter);
                             }) ||
         std::ranges::any_of(pending_partial_blocks_, [&](const PendingPartialBlock& partial) {
           return may_omit_part(partial.block, partial.counter);
         });
}

std::vector<ByteRange> OverwriteTracker::list_uncovered_parts(ByteRange range,
                                                              FetchCounter counter) const {
  std::vector<ByteRange> parts;
  std::uint64_t offset = range.offset;
  for (auto [entry, end] = counters_.equal_range(make_interval(range)); entry != end; ++entry) {
    if (FetchCounter{entry->second} > counter) {
      append_part(parts, offset, boost::icl::first(entry->first));
      offset = boost::icl::last_next(entry->first);
    }
  }
  append_part(parts, offset, range.offset + range.size_bytes);
  return parts;
}

std::vector<ByteRange> OverwriteTracker::list_remaining_parts(ByteRange range, const Buffer& data,
                                                              FetchCounter counter) const {
  std::vector<ByteRange> parts;
  for (const ByteRange& uncovered : list_uncovered_parts(range, counter)) {
    const BlockRange blocks = get_covering_blocks(uncovered);
    std::uint64_t offset = uncovered.offset;
    const auto end = partial_overwrites_.lower_bound(blocks.get_end());
    for (auto entry = partial_overwrites_.lower_bound(blocks.first); entry != end; ++entry) {
      const auto& [block_index, partial] = *entry;
      if (partial.counter > counter && partial.matches_write(range, data)) {
        append_part(parts, offset, block_index * kBlockSize);
        offset = (block_index + 1) * kBlockSize;
      }
    }
    append_part(parts, offset, uncovered.offset + uncovered.size_bytes);
  }
  return parts;
}

}  // namespace twinblk
