#pragma once

#include <cstdint>
#include <vector>

#include "io/device/device.h"

namespace twinblk::storage {

struct MetadataRead {
  Buffer bytes;  // With zeroes in the unreadable blocks.
  std::vector<std::uint64_t> unreadable_offsets;
};

// Reads around latent sector errors, which the caller then treats as corruption. Since that erases
// data, it fails instead if the device seems unable to read at all.
Future<Result<MetadataRead>> read_metadata(Device& device, std::uint64_t offset,
                                           std::uint64_t size_bytes);

}  // namespace twinblk::storage
