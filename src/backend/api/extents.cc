#include "backend/api/extents.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace twinblk {

Extent slice_extent(const Extent& extent, BlockRange range) {
  Extent slice{.range = extent.range.intersect(range), .is_unwritten = extent.is_unwritten};
  if (!extent.is_zero()) {
    slice.data = extent.data.get_slice(slice.range.first - extent.range.first, slice.range.count);
  }
  return slice;
}

std::vector<Extent> slice_extents(const std::vector<Extent>& extents, BlockRange range) {
  std::vector<Extent> slices;
  for (const Extent& extent : extents) {
    if (extent.range.overlaps(range)) {
      slices.push_back(slice_extent(extent, range));
    }
  }
  return slices;
}

std::vector<BlockRange> list_ranges(const std::vector<Extent>& extents) {
  std::vector<BlockRange> ranges(extents.size());
  std::ranges::transform(extents, ranges.begin(), &Extent::range);
  return ranges;
}

void append_extent(BufferList& buffers, Extent& extent) {
  if (extent.is_zero()) {
    append_zeroes(buffers, extent.range.get_size_bytes());
  } else {
    buffers.push_back(std::move(extent.data.bytes));
  }
}

void sort_extents(std::vector<Extent>& extents) {
  std::ranges::sort(extents, {}, [](const Extent& extent) { return extent.range.first; });
}

Future<Result<std::vector<Extent>>> collect_extents(ExtentReads reads,
                                                    std::vector<Extent> extents) {
  for (Future<Result<std::vector<Extent>>>& read : reads) {
    Result<std::vector<Extent>> result = co_await read;
    CO_RETURN_IF_ERROR(result);
    std::ranges::move(*result, std::back_inserter(extents));
  }
  sort_extents(extents);
  co_return std::move(extents);
}

Result<std::vector<Extent>> decode_extents(BlockRange range,
                                           absl::Span<const std::uint32_t> run_lengths,
                                           absl::Span<const std::uint32_t> unwritten_runs,
                                           absl::Span<const std::uint32_t> checksums,
                                           absl::Span<const std::uint32_t> key_ids,
                                           const BufferList& payload) {
  BlockData data{concatenate_buffers(payload), {checksums.begin(), checksums.end()}};
  RETURN_IF_ERROR(data.verify_checksums());
  std::vector<Extent> extents;
  std::uint64_t next_block = range.first;
  std::size_t data_block_count = 0;
  for (std::uint32_t position = 0; position < run_lengths.size(); ++position) {
    const std::uint32_t length = run_lengths[position];
    const bool has_data = position % 2 == 1;
    const std::size_t first_data_block = data_block_count;
    data_block_count += has_data ? length : 0;
    if (length > 0 && data_block_count <= data.checksums.size()) {
      data.key_id = position / 2 < key_ids.size() ? key_ids[position / 2] : 0;
      extents.push_back({{next_block, length},
                         has_data ? data.get_slice(first_data_block, length) : BlockData(),
                         !has_data && std::ranges::binary_search(unwritten_runs, position)});
    }
    next_block += length;
  }
  if (next_block != range.get_end() || data_block_count != data.checksums.size()) {
    return make_error(ErrorCode::kCorruption, "the response does not cover block_count={}",
                      range.count);
  }
  return extents;
}

}  // namespace twinblk
