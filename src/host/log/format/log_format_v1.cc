#include "host/log/format/log_format_v1.h"

namespace twinblk::log_internal::version1 {

LogEntry read_entry(ByteReader& reader) {
  LogEntry entry{.key = read_record_key(reader)};
  RecordSlot& slot = entry.slot;
  slot.first_block = reader.read_uint32();
  slot.page = reader.read_uint32();
  slot.digest = reader.read_uint32();
  const std::uint32_t packed_fields = reader.read_uint32();
  slot.block_count = packed_fields & kBlockCountMask;
  slot.type = static_cast<EntryType>(packed_fields >> 30);
  slot.checksum_function = ChecksumFunction::kXxh3OrCrc32c;
  if (slot.type == EntryType::kTrim && entry.key.sequence == Sequence{0}) {
    entry.key.sequence = Sequence{std::uint64_t{slot.digest} << 32 | slot.first_block};
    slot.type = EntryType::kCommitMark;
  }
  return entry;
}

void read_checkpoint_lists(ByteReader& reader, Checkpoint& checkpoint) {
  const std::uint32_t segment_count = reader.read_uint32();
  const std::uint32_t trim_count = reader.read_uint32();
  while (checkpoint.segments.size() < segment_count && !reader.is_overrun()) {
    checkpoint.segments.push_back({reader.read_uint32(), reader.read_uint64()});
  }
  while (checkpoint.trim_points.size() < trim_count && !reader.is_overrun()) {
    checkpoint.trim_points.push_back(
        {VolumeId{reader.read_uint64()}, Sequence{reader.read_uint64()}});
  }
}

bool matches_crc32c_digest(const Buffer& bytes, std::uint32_t digest) {
  const BlockData data = BlockData::from_bytes(bytes, BlockChecksumType::kCrc32c);
  return compute_digest(data.checksums) == digest;
}

}  // namespace twinblk::log_internal::version1
