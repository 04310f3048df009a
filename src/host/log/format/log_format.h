#pragma once

// The write log's disk structures. See docs/reference/formats/write-log.md. A page is a block of
// the device.

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/root_version.h"
#include "host/log/format/frame.h"
#include "host/log/format/record.h"

namespace twinblk::log_internal {

inline constexpr std::uint64_t kEntrySize = 48;
inline constexpr std::uint64_t kLogSectorSize = 512;
inline constexpr std::uint64_t kPageSectorCount = kBlockSize / kLogSectorSize;
inline constexpr std::uint32_t kBlockCountMask = (1U << 19) - 1;
inline constexpr std::uint32_t kHeaderDistanceMask = (1U << 7) - 1;
inline constexpr std::size_t kMaxIncompleteWriterCount = 8;
inline constexpr std::uint64_t kMaxRecordPages = kMaxRecordDataBlocks + 1;

// A hash of one sector.
using Fingerprint = std::uint32_t;
inline constexpr Fingerprint kNoFingerprint = 0;

// The division of a device into two checkpoint copies, followed by segments.
struct Geometry {
  std::uint64_t device_size_bytes = 0;
  std::uint64_t checkpoint_page_count = 0;  // Of one copy.
  std::uint64_t segment_page_count = 0;
  std::uint32_t segment_count = 0;

  // A `segment_size_bytes` of zero selects the default.
  static Result<Geometry> create(std::uint64_t device_size_bytes, std::uint64_t segment_size_bytes);

  std::uint64_t get_first_page(std::uint64_t segment_index) const {
    return 2 * checkpoint_page_count + segment_index * segment_page_count;
  }
  std::uint32_t get_segment_index(std::uint64_t page) const {
    return static_cast<std::uint32_t>((page - get_first_page(0)) / segment_page_count);
  }
  std::uint32_t count_segments_below(std::uint64_t limit_bytes) const;
  // The number of trim points that always fit a checkpoint. One with an anchor counts twice.
  std::uint64_t get_trim_capacity() const;
  // Relocating segments whose live cost is at most this value fills each target segment beyond it,
  // so compaction terminates.
  std::uint64_t get_compaction_threshold_pages() const;
};

// One use of a segment. Its frames are valid only if they carry both identifiers.
struct SegmentIdentity {
  std::uint64_t format_id = 0;
  std::uint64_t generation = 0;
  std::uint64_t first_page = 0;
  std::uint64_t end_page = 0;
  Fingerprint first_fingerprint = kNoFingerprint;  // Of its first sector before this use.
};

enum class EntryType : std::uint32_t {
  kData = 0,
  kZero = 1,
  kLost = 2,  // A data record of which no block could be verified when it was relocated.
  kTrim = 3,
  kCommitMark = 4,
  // 5 is reserved for snapshots.
};

// Of the block checksums from which a record's digest is computed.
enum class ChecksumFunction : std::uint32_t {
  kXxh3 = 0,
  kXxh3OrCrc32c = 1,  // Only for a record that was written with version 1.
};

// The contents and position of a record, on the device and in the index.
struct RecordSlot {
  std::uint32_t first_block = 0;
  std::uint32_t page = 0;    // The first data page or, without data, the batch header's page.
  std::uint32_t digest = 0;  // The CRC32C of the block checksums.
  std::uint32_t key_id = 0;
  std::uint32_t block_count : 19 = 0;
  // From the batch header's page to `page`. Zero for a record of version 1.
  std::uint32_t header_distance : 7 = 0;
  EntryType type : 3 = EntryType::kData;
  ChecksumFunction checksum_function : 1 = ChecksumFunction::kXxh3;
  // Of kData: a replay or a relocation could not verify some blocks. The others are readable.
  std::uint32_t has_bad_blocks : 1 = 0;

  bool is_damaged() const { return type == EntryType::kLost || has_bad_blocks != 0; }
  bool is_record() const { return type < EntryType::kTrim; }
  std::uint64_t get_data_page_count() const { return type == EntryType::kData ? block_count : 0U; }
  std::uint64_t get_cost_pages() const { return 1 + get_data_page_count(); }
  RecordHeader get_header() const {
    return {{first_block, block_count}, type == EntryType::kZero, key_id};
  }
};
static_assert(sizeof(RecordSlot) == 20);

// A record, a trim point, or the commit mark `key`.
struct LogEntry {
  RecordKey key;
  RecordSlot slot;
};

struct TrimPoint {
  VolumeId volume_id{};
  Sequence sequence{};
  RootVersion anchor;

  bool has_anchor() const { return anchor != RootVersion(); }
};

LogEntry make_trim_entry(const TrimPoint& trim_point);
TrimPoint extract_trim_point(const LogEntry& trim_entry);
// The part of Geometry::get_trim_capacity() that they use.
std::uint64_t count_trim_slots(std::span<const TrimPoint> trim_points);

struct SegmentGeneration {
  std::uint32_t index = 0;
  std::uint64_t generation = 0;
  Fingerprint first_fingerprint = kNoFingerprint;
};

// The root of the log. Replay reads only the segments that it lists.
struct Checkpoint {
  std::uint64_t format_id = 0;
  std::uint64_t number = 0;
  std::uint64_t high_water_mark = 0;
  Geometry geometry;
  std::uint64_t last_generation = 0;
  std::vector<SegmentGeneration> segments;  // Sorted by index.
  std::vector<TrimPoint> trim_points;
  std::vector<RecordKey> commit_marks;  // In a frame of their own, which follows the checkpoint's.
  std::uint64_t writer_id = 0;          // See WriteLogOptions.
  std::vector<std::uint64_t> incomplete_writer_ids;  // Oldest first; see WriteLog.
};

// The decoded form of a summary.
struct EntryList {
  std::vector<LogEntry> entries;
  std::uint64_t high_water_mark = 0;
};

Status validate_record_header(const RecordKey& key, const RecordHeader& header);
std::uint32_t compute_digest(std::span<const std::uint32_t> block_checksums);
// Returns a whole record's blocks with their XXH3 checksums, or nothing unless they match `slot`.
std::optional<BlockData> verify_digest(const Buffer& bytes, const RecordSlot& slot);

using EncodedEntry = std::array<std::uint64_t, kEntrySize / sizeof(std::uint64_t)>;
EncodedEntry encode_entry(const LogEntry& entry);
RecordKey read_record_key(ByteReader& reader);
Result<LogEntry> decode_entry(ByteReader& reader, std::uint32_t version,
                              const SegmentIdentity& segment);
// Fails unless the frame was written for `page` in this use of the segment.
Result<Frame> decode_segment_frame(std::span<const std::byte> bytes, FrameType type,
                                   const SegmentIdentity& segment, std::uint64_t page);

inline std::uint64_t get_summary_page_count(std::uint64_t entry_count) {
  return get_frame_page_count(entry_count * kEntrySize);
}
// `bytes` is the frame in its original order; see SummaryBuilder::take_pages().
Result<EntryList> decode_summary(std::span<const std::byte> bytes, const SegmentIdentity& segment);

Buffer encode_checkpoint(const Checkpoint& checkpoint, std::uint64_t page);
Result<Checkpoint> decode_checkpoint(std::span<const std::byte> bytes);
// Omits the marks that exceed `max_page_count`, which is positive.
Buffer encode_commit_marks(const Checkpoint& checkpoint, std::uint64_t page,
                           std::uint64_t max_page_count);
// Returns no mark unless `bytes` starts with an intact frame that belongs to `checkpoint`.
std::vector<RecordKey> decode_commit_marks(std::span<const std::byte> bytes,
                                           const Checkpoint& checkpoint);

}  // namespace twinblk::log_internal
