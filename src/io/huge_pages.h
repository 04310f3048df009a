#pragma once

// Transparent huge pages for memory that the request path touches at random. Under nested paging a
// TLB miss costs about as much as copying a block (journal/decisions/device-path.md). Where the
// kernel provides none, these functions leave ordinary pages.

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/types.h"

namespace twinblk {

inline constexpr std::uint64_t kHugePageBytes = 2 * kMiB;

// Calls mmap() for reading and writing, at a multiple of kHugePageBytes. Returns null and sets
// errno on failure.
std::shared_ptr<std::byte> map_aligned(std::uint64_t size_bytes, int flags, int descriptor);

// Makes the kHugePageBytes at `start`, of which at least one page exists, one huge page. That may
// take milliseconds unless they already are. Returns false if the kernel cannot.
bool collapse_huge_page(std::byte* start);

}  // namespace twinblk
