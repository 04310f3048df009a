#include "host/log/format/log_format.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "host/log/format/log_format_v1.h"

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
constexpr std::uint64_t kMaxGeneration = std::uint64_t{1} << 47;

constexpr std::uint64_t kCheckpointFixedSize =
    kFrameHeaderSize + 48 + 8 * kMaxIncompleteWriterCount;
constexpr std::uint64_t kSegmentGenerationSize = 12;
constexpr std::uint64_t kTrimPointSize = 16;
constexpr std::uint64_t kCommitMarkSize = 24;

// Returns nothing for fields that this release cannot use, such as data that starts inside a page.
std::optional<LogEntry> read_entry(ByteReader& reader) {
  LogEntry entry{.key = read_record_key(reader)};
  RecordSlot& slot = entry.slot;
  slot.first_block = reader.read_uint32();
  slot.page = reader.read_uint32();
  slot.digest = reader.read_uint32();
  slot.key_id = reader.read_uint32();
  const std::uint32_t count_and_sector = reader.read_uint32();
  const std::uint32_t packed_fields = reader.read_uint32();
  slot.block_count = count_and_sector & kBlockCountMask;
  slot.header_distance = packed_fields / kPageSectorCount & kHeaderDistanceMask;
  slot.type = static_cast<EntryType>(packed_fields >> 16 & 7);
  slot.checksum_function = static_cast<ChecksumFunction>(packed_fields >> 24 & 1);
  slot.has_bad_blocks = packed_fields >> 25 & 1;
  const bool is_exact =
      encode_entry(entry).back() == (std::uint64_t{packed_fields} << 32 | count_and_sector);
  return is_exact && slot.type <= EntryType::kCommitMark ? std::optional(entry) : std::nullopt;
}

void read_checkpoint_lists(ByteReader& reader, Checkpoint& checkpoint) {
  checkpoint.writer_id = reader.read_uint64();
  const std::uint64_t writer_count = reader.read_uint32();
  const std::uint64_t segment_count = reader.read_uint32();
  const std::uint64_t plain_count = reader.read_uint32();
  const std::uint64_t trim_count = plain_count + reader.read_uint32();
  while (checkpoint.incomplete_writer_ids.size() < writer_count && !reader.is_overrun()) {
    checkpoint.incomplete_writer_ids.push_back(reader.read_uint64());
  }
  while (checkpoint.segments.size() < segment_count && !reader.is_overrun()) {
    const std::uint64_t index_and_generation = reader.read_uint64();
    checkpoint.segments.push_back({static_cast<std::uint16_t>(index_and_generation),
                                   index_and_generation >> 16, reader.read_uint32()});
  }
  while (checkpoint.trim_points.size() < trim_count && !reader.is_overrun()) {
    TrimPoint trim_point{VolumeId{reader.read_uint64()}, Sequence{reader.read_uint64()}};
    if (checkpoint.trim_points.size() >= plain_count) {
      trim_point.anchor = {Epoch{reader.read_uint64()}, reader.read_uint64()};
    }
    checkpoint.trim_points.push_back(trim_point);
  }
}

}  // namespace

RecordKey read_record_key(ByteReader& reader) {
  return {VolumeId{reader.read_uint64()}, Epoch{reader.read_uint64()},
          Sequence{reader.read_uint64()}};
}

Result<LogEntry> decode_entry(ByteReader& reader, std::uint32_t version,
                              const SegmentIdentity& segment) {
  const std::optional<LogEntry> entry =
      version == 1 ? version1::read_entry(reader) : read_entry(reader);
  if (!entry || reader.is_overrun()) {
    return make_error(ErrorCode::kCorruption,
                      "an entry is truncated or has an unknown field value");
  }
  const RecordSlot& slot = entry->slot;
  if (slot.page < segment.first_page + slot.header_distance || slot.page >= segment.end_page ||
      slot.page + slot.get_data_page_count() > segment.end_page) {
    return make_error(ErrorCode::kCorruption, "entry page={} is outside its segment", slot.page);
  }
  if (slot.is_record()) {
    RETURN_IF_ERROR(validate_record_header(entry->key, slot.get_header()));
  }
  return *entry;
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

std::optional<BlockData> verify_digest(const Buffer& bytes, const RecordSlot& slot) {
  BlockData data = BlockData::from_bytes(bytes);
  data.key_id = slot.key_id;
  const bool is_intact = compute_digest(data.checksums) == slot.digest ||
                         (slot.checksum_function == ChecksumFunction::kXxh3OrCrc32c &&
                          version1::matches_crc32c_digest(bytes, slot.digest));
  return is_intact ? std::optional(std::move(data)) : std::nullopt;
}

LogEntry make_trim_entry(const TrimPoint& trim_point) {
  const std::uint64_t commit_number = trim_point.anchor.commit_number;
  LogEntry entry{.key = {trim_point.volume_id, trim_point.anchor.epoch, trim_point.sequence}};
  entry.slot.first_block = static_cast<std::uint32_t>(commit_number);
  entry.slot.digest = static_cast<std::uint32_t>(commit_number >> 32);
  entry.slot.type = EntryType::kTrim;
  return entry;
}

TrimPoint extract_trim_point(const LogEntry& trim_entry) {
  const auto& [key, slot] = trim_entry;
  return {key.volume_id,
          key.sequence,
          {key.epoch, std::uint64_t{slot.digest} << 32 | slot.first_block}};
}

std::uint64_t count_trim_slots(std::span<const TrimPoint> trim_points) {
  return trim_points.size() +
         static_cast<std::uint64_t>(std::ranges::count_if(trim_points, &TrimPoint::has_anchor));
}

EncodedEntry encode_entry(const LogEntry& entry) {
  const RecordSlot& slot = entry.slot;
  const auto join_words = [](std::uint64_t first, std::uint64_t second) {
    return first | second << 32;
  };
  const std::uint64_t packed_fields =
      slot.header_distance * kPageSectorCount | to_integer(slot.type) << 16 |
      to_integer(slot.checksum_function) << 24 | std::uint64_t{slot.has_bad_blocks} << 25;
  static_assert(std::endian::native == std::endian::little);
  return {to_integer(entry.key.volume_id),      to_integer(entry.key.epoch),
          to_integer(entry.key.sequence),       join_words(slot.first_block, slot.page),
          join_words(slot.digest, slot.key_id), join_words(slot.block_count, packed_fields)};
}

Result<EntryList> decode_summary(std::span<const std::byte> bytes, const SegmentIdentity& segment) {
  const Result<Frame> frame =
      decode_segment_frame(bytes, FrameType::kSummary, segment, segment.end_page - 1);
  RETURN_IF_ERROR(frame);
  EntryList list{.high_water_mark = frame->header.high_water_mark};
  list.entries.reserve(frame->body.size() / kEntrySize);
  ByteReader reader(frame->body);
  while (!reader.is_at_end()) {
    Result<LogEntry> entry = decode_entry(reader, frame->header.version, segment);
    RETURN_IF_ERROR(entry);
    // The replay of an earlier release gave this type to a record whose pages it left in place.
    if (RecordSlot& slot = entry->slot;
        slot.type == EntryType::kLost && slot.header_distance > 0 &&
        std::uint64_t{slot.page} + slot.block_count <= segment.end_page) {
      slot.type = EntryType::kData;
      slot.has_bad_blocks = 1;
    }
    list.entries.push_back(*entry);
  }
  return list;
}

Buffer encode_checkpoint(const Checkpoint& checkpoint, std::uint64_t page) {
  ByteWriter body;
  body.write_uint64(checkpoint.geometry.device_size_bytes);
  body.write_uint64(checkpoint.geometry.segment_page_count * kBlockSize);
  body.write_uint64(checkpoint.last_generation);
  body.write_uint64(checkpoint.writer_id);
  std::vector<TrimPoint> trim_points = checkpoint.trim_points;
  const std::size_t anchor_count =
      std::ranges::partition(trim_points, std::not_fn(&TrimPoint::has_anchor)).size();
  for (const std::size_t count :
       {checkpoint.incomplete_writer_ids.size(), checkpoint.segments.size(),
        trim_points.size() - anchor_count, anchor_count}) {
    body.write_uint32(static_cast<std::uint32_t>(count));
  }
  for (const std::uint64_t writer_id : checkpoint.incomplete_writer_ids) {
    body.write_uint64(writer_id);
  }
  for (const SegmentGeneration& segment : checkpoint.segments) {
    body.write_uint64(segment.index | segment.generation << 16);
    body.write_uint32(segment.first_fingerprint);
  }
  for (const TrimPoint& trim_point : trim_points) {
    body.write_uint64(to_integer(trim_point.volume_id));
    body.write_uint64(to_integer(trim_point.sequence));
    if (trim_point.has_anchor()) {
      body.write_uint64(to_integer(trim_point.anchor.epoch));
      body.write_uint64(trim_point.anchor.commit_number);
    }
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
  (frame->header.version == 1 ? version1::read_checkpoint_lists : read_checkpoint_lists)(
      reader, checkpoint);
  if (reader.is_overrun() || !reader.is_at_end() ||
      checkpoint.incomplete_writer_ids.size() > kMaxIncompleteWriterCount) {
    return make_error(ErrorCode::kCorruption, "the checkpoint's lists do not match size={}",
                      frame->body.size());
  }
  if (checkpoint.last_generation > kMaxGeneration) {
    return make_error(ErrorCode::kCorruption, "last_generation={} exceeds {}",
                      checkpoint.last_generation, kMaxGeneration);
  }
  for (std::uint64_t position = 0; position < checkpoint.segments.size(); ++position) {
    const SegmentGeneration& segment = checkpoint.segments[position];
    if (segment.index >= geometry->segment_count ||
        segment.generation > checkpoint.last_generation ||
        (position > 0 && segment.index <= checkpoint.segments[position - 1].index)) {
      return make_error(ErrorCode::kCorruption, "segment_index={} generation={} is invalid",
                        segment.index, segment.generation);
    }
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
    marks.push_back(read_record_key(reader));
  }
  return marks;
}

}  // namespace twinblk::log_internal
