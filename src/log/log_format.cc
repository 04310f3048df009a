#include "log/log_format.h"

#include <algorithm>
#include <bit>

namespace twinblk::log_internal {
namespace {

// The largest record, its batch header and a summary, with the margin of the capacity formula.
constexpr std::uint64_t kMinSegmentSize = 68 * kBlockSize;
constexpr std::uint64_t kMaxSegmentSize = kGiB;
constexpr std::uint64_t kPreferredSegmentSize = 16 * kMiB;
constexpr std::uint64_t kMaxSegmentCount = 32768;
// RecordSlot::page has 32 bits.
constexpr std::uint64_t kMaxUsedSize = (std::uint64_t{1} << 32) * kBlockSize - kBlockSize;
// These keep sequence and generation arithmetic from overflowing.
constexpr Sequence kMaxSequence{std::uint64_t{1} << 63};
constexpr std::uint64_t kMaxGeneration = std::uint64_t{1} << 63;

constexpr std::uint64_t kCheckpointFixedSize = kFrameHeaderSize + 32;
constexpr std::uint64_t kSegmentGenerationSize = 12;
constexpr std::uint64_t kTrimPointSize = 16;
constexpr std::uint64_t kCommitMarkSize = 24;

constexpr std::uint32_t kBlockCountMask = (1U << 19) - 1;
constexpr std::uint32_t kHeaderDistanceMask = (1U << 11) - 1;

Result<LogEntry> decode_entry(ByteReader& reader, const SegmentIdentity& segment) {
  LogEntry entry;
  entry.key = {VolumeId{reader.read_uint64()}, Epoch{reader.read_uint64()},
               Sequence{reader.read_uint64()}};
  RecordSlot& slot = entry.slot;
  slot.first_block = reader.read_uint32();
  slot.page = reader.read_uint32();
  slot.digest = reader.read_uint32();
  const std::uint32_t packed_fields = reader.read_uint32();
  slot.block_count = packed_fields & kBlockCountMask;
  slot.header_distance = (packed_fields >> 19) & kHeaderDistanceMask;
  slot.type = static_cast<EntryType>(packed_fields >> 30);
  if (reader.is_overrun()) {
    return make_error(ErrorCode::kCorruption, "an entry is truncated");
  }
  if (slot.page < segment.first_page + slot.header_distance || slot.page >= segment.end_page ||
      slot.page + slot.get_data_page_count() > segment.end_page) {
    return make_error(ErrorCode::kCorruption, "entry page={} is outside its segment", slot.page);
  }
  if (slot.type != EntryType::kTrim) {
    RETURN_IF_ERROR(validate_record_header(entry.key, slot.get_header()));
  }
  return entry;
}

Result<Frame> decode_segment_frame(std::span<const std::byte> bytes, FrameType type,
                                   const SegmentIdentity& segment, std::uint64_t page) {
  Result<Frame> frame = decode_frame(bytes, type);
  RETURN_IF_ERROR(frame);
  if (frame->header.format_id != segment.format_id ||
      frame->header.generation != segment.generation || frame->header.page != page) {
    return make_error(ErrorCode::kCorruption, "page={} holds a frame of another use", page);
  }
  return frame;
}

}  // namespace

Result<Geometry> Geometry::create(std::uint64_t device_size_bytes,
                                  std::uint64_t segment_size_bytes) {
  const std::uint64_t used_size = std::min(device_size_bytes, kMaxUsedSize);
  if (segment_size_bytes == 0) {
    segment_size_bytes =
        std::max(std::clamp(used_size / 128, kMinSegmentSize, kPreferredSegmentSize),
                 std::bit_ceil(used_size / kMaxSegmentCount));
    segment_size_bytes -= segment_size_bytes % kBlockSize;
  }
  if (segment_size_bytes < kMinSegmentSize || segment_size_bytes > kMaxSegmentSize ||
      segment_size_bytes % kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment_size_bytes={} is not a multiple of {} from {} to {}",
                      segment_size_bytes, kBlockSize, kMinSegmentSize, kMaxSegmentSize);
  }
  // Both copies lie in the blank prefix, so zeroing that prefix removes the log.
  const std::uint64_t checkpoint_page_count =
      std::clamp<std::uint64_t>(used_size / 512 / kBlockSize, 2, kBlankPrefixSize / 2 / kBlockSize);
  const std::uint64_t checkpoints_size = 2 * checkpoint_page_count * kBlockSize;
  const std::uint64_t min_size =
      std::max(kBlankPrefixSize, checkpoints_size + 3 * segment_size_bytes);
  if (used_size < min_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "device size_bytes={} is below the write log's minimum of {}",
                      device_size_bytes, min_size);
  }
  const std::uint64_t segment_count =
      std::min((used_size - checkpoints_size) / segment_size_bytes, kMaxSegmentCount);
  return Geometry{device_size_bytes, checkpoint_page_count, segment_size_bytes / kBlockSize,
                  static_cast<std::uint32_t>(segment_count)};
}

std::uint32_t Geometry::count_segments_below(std::uint64_t limit_bytes) const {
  return get_segment_index(
      std::clamp(limit_bytes / kBlockSize, get_first_page(0), get_first_page(segment_count)));
}

std::uint64_t Geometry::get_trim_capacity() const {
  return (checkpoint_page_count * kBlockSize - kCheckpointFixedSize -
          segment_count * kSegmentGenerationSize) /
         kTrimPointSize;
}

std::uint64_t Geometry::get_compaction_threshold_pages() const {
  // Records of this total cost fit a segment with their summary, however they are batched.
  const std::uint64_t capacity = segment_page_count - segment_page_count / 64 - 2;
  return std::max(capacity / 2, std::min(capacity * 15 / 16, capacity - kMaxRecordPages));
}

Status validate_record_header(const RecordKey& key, const RecordHeader& header) {
  if (key.sequence > kMaxSequence) {
    return make_error(ErrorCode::kInvalidArgument, "sequence={} exceeds {}", key.sequence,
                      kMaxSequence);
  }
  const std::uint64_t min_count = header.is_zero ? 0 : 1;
  const std::uint64_t max_count = header.is_zero ? kMaxRecordZeroBlocks : kMaxRecordDataBlocks;
  if (header.range.count < min_count || header.range.count > max_count) {
    return make_error(ErrorCode::kInvalidArgument, "block_count={} is outside {} to {}",
                      header.range.count, min_count, max_count);
  }
  if (header.range.first > kMaxVolumeSizeBytes / kBlockSize - header.range.count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_block={} block_count={} exceed the largest volume", header.range.first,
                      header.range.count);
  }
  return {};
}

std::uint32_t compute_digest(std::span<const std::uint32_t> block_checksums) {
  static_assert(std::endian::native == std::endian::little);
  return compute_crc32c(std::as_bytes(block_checksums));
}

std::optional<BlockData> verify_digest(const Buffer& bytes, std::uint32_t digest) {
  for (const BlockChecksumType type : kBlockChecksumTypes) {
    if (BlockData data = BlockData::from_bytes(bytes, type);
        compute_digest(data.checksums) == digest) {
      return data;
    }
  }
  return std::nullopt;
}

LogEntry make_commit_mark_entry(const RecordKey& mark) {
  const std::uint64_t sequence = to_integer(mark.sequence);
  LogEntry entry{.key = {mark.volume_id, mark.epoch, Sequence{0}}};
  entry.slot.first_block = static_cast<std::uint32_t>(sequence);
  entry.slot.digest = static_cast<std::uint32_t>(sequence >> 32);
  entry.slot.type = EntryType::kTrim;
  return entry;
}

RecordKey extract_commit_mark(const LogEntry& trim_entry) {
  return {trim_entry.key.volume_id, trim_entry.key.epoch,
          Sequence{std::uint64_t{trim_entry.slot.digest} << 32 | trim_entry.slot.first_block}};
}

EncodedEntry encode_entry(const LogEntry& entry) {
  const RecordSlot& slot = entry.slot;
  const auto join_words = [](std::uint64_t first, std::uint64_t second) {
    return first | second << 32;
  };
  const std::uint32_t packed_fields = std::uint32_t{slot.block_count} |
                                      std::uint32_t{slot.header_distance} << 19 |
                                      to_integer(slot.type) << 30;
  static_assert(std::endian::native == std::endian::little);
  return {to_integer(entry.key.volume_id), to_integer(entry.key.epoch),
          to_integer(entry.key.sequence), join_words(slot.first_block, slot.page),
          join_words(slot.digest, packed_fields)};
}

Result<EntryList> decode_batch_header(std::span<const std::byte> bytes,
                                      const SegmentIdentity& segment, std::uint64_t page) {
  const Result<Frame> frame = decode_segment_frame(bytes, FrameType::kBatchHeader, segment, page);
  RETURN_IF_ERROR(frame);
  EntryList list{.high_water_mark = frame->header.high_water_mark};
  ByteReader reader(frame->body);
  while (!reader.is_at_end()) {
    const Result<LogEntry> entry = decode_entry(reader, segment);
    RETURN_IF_ERROR(entry);
    const RecordSlot& slot = entry->slot;
    const std::uint64_t expected_distance =
        slot.type == EntryType::kData ? 1 + list.page_checksums.size() : 0;
    for (std::uint64_t index = 0; index < slot.get_data_page_count(); ++index) {
      list.page_checksums.push_back(reader.read_uint32());
    }
    if (reader.is_overrun() || slot.header_distance != expected_distance ||
        slot.page != page + expected_distance) {
      return make_error(ErrorCode::kCorruption, "batch header at page={} has an invalid entry",
                        page);
    }
    list.entries.push_back(*entry);
  }
  return list;
}

Result<EntryList> decode_summary(std::span<const std::byte> bytes, const SegmentIdentity& segment) {
  const Result<Frame> frame =
      decode_segment_frame(bytes, FrameType::kSummary, segment, segment.end_page - 1);
  RETURN_IF_ERROR(frame);
  EntryList list{.high_water_mark = frame->header.high_water_mark};
  list.entries.reserve(frame->body.size() / kEntrySize);
  ByteReader reader(frame->body);
  while (!reader.is_at_end()) {
    const Result<LogEntry> entry = decode_entry(reader, segment);
    RETURN_IF_ERROR(entry);
    list.entries.push_back(*entry);
  }
  return list;
}

Buffer encode_checkpoint(const Checkpoint& checkpoint, std::uint64_t page) {
  ByteWriter body;
  body.write_uint64(checkpoint.geometry.device_size_bytes);
  body.write_uint64(checkpoint.geometry.segment_page_count * kBlockSize);
  body.write_uint64(checkpoint.last_generation);
  body.write_uint32(static_cast<std::uint32_t>(checkpoint.segments.size()));
  body.write_uint32(static_cast<std::uint32_t>(checkpoint.trim_points.size()));
  for (const SegmentGeneration& segment : checkpoint.segments) {
    body.write_uint32(segment.index);
    body.write_uint64(segment.generation);
  }
  for (const TrimPoint& trim_point : checkpoint.trim_points) {
    body.write_uint64(to_integer(trim_point.volume_id));
    body.write_uint64(to_integer(trim_point.sequence));
  }
  return encode_frame({FrameType::kCheckpoint, checkpoint.format_id, checkpoint.number, page,
                       checkpoint.high_water_mark},
                      body.get_bytes());
}

Result<Checkpoint> decode_checkpoint(std::span<const std::byte> bytes) {
  const Result<Frame> frame = decode_frame(bytes, FrameType::kCheckpoint);
  RETURN_IF_ERROR(frame);
  ByteReader reader(frame->body);
  const std::uint64_t device_size_bytes = reader.read_uint64();
  const Result<Geometry> geometry = Geometry::create(device_size_bytes, reader.read_uint64());
  RETURN_IF_ERROR(geometry);
  Checkpoint checkpoint{frame->header.format_id, frame->header.generation,
                        frame->header.high_water_mark, *geometry, reader.read_uint64()};
  const std::uint64_t segment_count = reader.read_uint32();
  const std::uint64_t trim_count = reader.read_uint32();
  if (reader.is_overrun() ||
      reader.get_remaining_bytes().size() !=
          segment_count * kSegmentGenerationSize + trim_count * kTrimPointSize) {
    return make_error(ErrorCode::kCorruption, "segment_count={} trim_count={} do not match size={}",
                      segment_count, trim_count, frame->body.size());
  }
  if (checkpoint.last_generation > kMaxGeneration) {
    return make_error(ErrorCode::kCorruption, "last_generation={} exceeds {}",
                      checkpoint.last_generation, kMaxGeneration);
  }
  for (std::uint64_t position = 0; position < segment_count; ++position) {
    const SegmentGeneration segment{reader.read_uint32(), reader.read_uint64()};
    if (segment.index >= geometry->segment_count ||
        segment.generation > checkpoint.last_generation ||
        (position > 0 && segment.index <= checkpoint.segments.back().index)) {
      return make_error(ErrorCode::kCorruption, "segment_index={} generation={} is invalid",
                        segment.index, segment.generation);
    }
    checkpoint.segments.push_back(segment);
  }
  for (std::uint64_t position = 0; position < trim_count; ++position) {
    checkpoint.trim_points.push_back(
        {VolumeId{reader.read_uint64()}, Sequence{reader.read_uint64()}});
  }
  return checkpoint;
}

Buffer encode_commit_marks(const Checkpoint& checkpoint, std::uint64_t page,
                           std::uint64_t max_page_count) {
  const std::size_t count =
      std::min(checkpoint.commit_marks.size(),
               (max_page_count * kBlockSize - kFrameHeaderSize) / kCommitMarkSize);
  ByteWriter body;
  for (const RecordKey& mark : std::span(checkpoint.commit_marks).first(count)) {
    body.write_uint64(to_integer(mark.volume_id));
    body.write_uint64(to_integer(mark.epoch));
    body.write_uint64(to_integer(mark.sequence));
  }
  return encode_frame({FrameType::kCommitMarks, checkpoint.format_id, checkpoint.number, page},
                      body.get_bytes());
}

std::vector<RecordKey> decode_commit_marks(std::span<const std::byte> bytes,
                                           const Checkpoint& checkpoint) {
  std::vector<RecordKey> marks;
  const Result<Frame> frame = decode_frame(bytes, FrameType::kCommitMarks);
  if (!frame.is_ok() || frame->header.format_id != checkpoint.format_id ||
      frame->header.generation != checkpoint.number) {
    return marks;
  }
  for (ByteReader reader(frame->body); reader.get_remaining_bytes().size() >= kCommitMarkSize;) {
    marks.push_back({VolumeId{reader.read_uint64()}, Epoch{reader.read_uint64()},
                     Sequence{reader.read_uint64()}});
  }
  return marks;
}

}  // namespace twinblk::log_internal
