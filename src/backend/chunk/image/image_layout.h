#pragma once

// Where an image's blocks are in its backend object, and in the partitions that a host's shards
// cache. docs/reference/formats/image.md has the formulas.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "backend/api/backend.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// Both mappings move whole stripes.
inline constexpr std::uint64_t kStripeBlockCount = 64 * kKiB / kBlockSize;
// Each region has its own stripe width.
inline constexpr std::uint64_t kStripeRegionBlockCount = 256 * kMiB / kBlockSize;

// `exponents` has a byte for each region: the logarithm of the number of chunks that its
// consecutive stripes rotate over. Later regions are not striped.
std::uint64_t map_image_stripe(const std::string& exponents, std::uint64_t stripe);

// Returns the highest exponent that takes little more space than no striping. `allocated` is the
// sorted data of one region.
std::uint8_t choose_stripe_exponent(const std::vector<BlockRange>& allocated, bool is_first_region);

using AllocationQuery = std::function<Future<Result<std::vector<BlockRange>>>(BlockRange)>;
// Regions that it has not examined within a few seconds are not striped.
Future<Result<std::string>> choose_stripe_exponents(EventLoop& loop,
                                                    AllocationQuery find_allocated_ranges,
                                                    std::uint64_t block_count);

// Returns `object` in the image's block addresses.
std::unique_ptr<BackendVolume> create_striped_view(std::shared_ptr<BackendVolume> object,
                                                   std::string exponents);

// Every `count`th stripe of an image, renumbered consecutively.
struct ImagePartition {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  // The partition's blocks that lie in `image_range`.
  BlockRange select_range(BlockRange image_range) const;
  // Appends `extent`, which has the partition's addresses, in the image's addresses.
  void append_image_extents(const Extent& extent, std::vector<Extent>& extents) const;
  // Returns `image` in the partition's block addresses.
  std::unique_ptr<BackendVolume> create_view(std::shared_ptr<BackendVolume> image) const;
};

}  // namespace twinblk
