#pragma once

#include <cstdint>

#include "base/checksum.h"
#include "base/types.h"

namespace twinblk {

inline constexpr std::uint64_t kMaxRecordDataBlocks = 64;
inline constexpr std::uint64_t kMaxRecordZeroBlocks = kGiB / kBlockSize;

// Identifies a record in the whole cluster. Records with equal keys have equal contents.
struct RecordKey {
  VolumeId volume_id{};
  Epoch epoch{};
  Sequence sequence{};
};

// The blocks that a record modifies.
struct RecordHeader {
  BlockRange range;
  bool is_zero = false;      // The range reads as zeroes and the record has no data.
  std::uint32_t key_id = 0;  // The volume's key that encrypts the data, or zero for none.

  // An upper bound of the log space that the record occupies. Dirty budgets count it.
  std::uint64_t get_cost_bytes() const {
    return kBlockSize + (is_zero ? 0 : range.get_size_bytes());
  }
};

struct Record {
  RecordKey key;
  RecordHeader header;
  BlockData data;  // With XXH3 checksums.
};

}  // namespace twinblk
