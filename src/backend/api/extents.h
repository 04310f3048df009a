#pragma once

#include <absl/types/span.h>

#include <cstdint>
#include <vector>

#include "backend/api/backend.h"

namespace twinblk {

// Returns the part of `extent` inside `range`, which overlaps it.
Extent slice_extent(const Extent& extent, BlockRange range);
std::vector<Extent> slice_extents(const std::vector<Extent>& extents, BlockRange range);
std::vector<BlockRange> list_ranges(const std::vector<Extent>& extents);
void sort_extents(std::vector<Extent>& extents);

// Moves the contents of an extent, zeroes included, into buffers.
void append_extent(BufferList& buffers, Extent& extent);

using ExtentReads = std::vector<Future<Result<std::vector<Extent>>>>;
// Adds the results of `reads` to `extents`, and sorts them.
Future<Result<std::vector<Extent>>> collect_extents(ExtentReads reads, std::vector<Extent> extents);

// Verifies and decodes the answer to a read of `range`. `run_lengths` alternates between zero and
// data blocks, and `unwritten_runs` holds ascending positions in it. `key_ids` has those of the
// runs of data, without trailing zeroes.
Result<std::vector<Extent>> decode_extents(BlockRange range,
                                           absl::Span<const std::uint32_t> run_lengths,
                                           absl::Span<const std::uint32_t> unwritten_runs,
                                           absl::Span<const std::uint32_t> checksums,
                                           absl::Span<const std::uint32_t> key_ids,
                                           const BufferList& payload);

}  // namespace twinblk
