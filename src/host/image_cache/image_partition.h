#pragma once

// The partitions of a snapshot that a host's shards cache. docs/reference/formats/image.md has the
// formula.

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/api/backend.h"

namespace twinblk {

// Every `count`th slice of an image, renumbered consecutively.
struct ImagePartition {
  static constexpr std::uint64_t kSliceBlockCount = 64 * kKiB / kBlockSize;

  std::uint32_t index = 0;
  std::uint32_t count = 1;

  // The partition's blocks that lie in `image_range`.
  BlockRange select_range(BlockRange image_range) const;
  // The image's blocks that the partition has in `range`, in order.
  std::vector<BlockRange> list_image_ranges(BlockRange range) const;
  // Appends `extent`, which has the partition's addresses, in the image's addresses.
  void append_image_extents(const Extent& extent, std::vector<Extent>& extents) const;
  // Returns `image` in the partition's block addresses.
  std::unique_ptr<BackendVolume> create_view(std::shared_ptr<BackendVolume> image) const;
};

}  // namespace twinblk
