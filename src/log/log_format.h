#pragma once

// The write log's disk structures. See docs/formats/write-log.md. A page is a block of the device.

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "log/frame.h"
#include "log/record.h"

namespace twinblk::log_internal {

inline constexpr std::uint64_t kEntrySize = 40;
inline constexpr std::uint64_t kMaxRecordPages = kMaxRecordDataBlocks + 1;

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
  // The number of trim points that always fit a checkpoint.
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
};

enum class EntryType : std::uint32_t {
  kData = 0,
  kZero = 1,
  kLost = 2,  // A data record whose data was unreadable at a relocation or a replay.
  kTrim = 3,
};

// The contents and position of a record, on the device and in the index.
struct RecordSlot {
  std::uint32_t first_block = 0;
  std::uint32_t page = 0;    // The first data page or, without data, the batch header's page.
  std::uint32_t digest = 0;  // The CRC32C of the block checksums.
  std::uint32_t block_count : 19 = 0;
  std::uint32_t header_distance : 11 = 0;  // From the batch header's page to `page`.
  EntryType type : 2 = EntryType::kData;

  std::uint64_t get_data_page_count() const { return type == EntryType::kData ? block_count : 0U; }
  std::uint64_t get_cost_pages() const { return 1 + get_data_page_count(); }
  RecordHeader get_header() const { return {{first_block, block_count}, type == EntryType::kZero}; }
};
static_assert(sizeof(RecordSlot) == 16);

// A record or, with type kTrim, the trim point `key.sequence` of `key.volume_id`.
struct LogEntry {
  RecordKey key;
  RecordSlot slot;
};

// A commit mark is stored as a trim entry with sequence zero.
LogEntry make_commit_mark_entry(const RecordKey& mark);
// The sequence of the result is zero for any other trim entry.
RecordKey extract_commit_mark(const LogEntry& trim_entry);

struct TrimPoint {
  VolumeId volume_id{};
  Sequence sequence{};
};

struct SegmentGeneration {
  std::uint32_t index = 0;
  std::uint64_t generation = 0;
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
};

// The decoded form of a batch header or a summary.
struct EntryList {
  std::vector<LogEntry> entries;
  // Batch headers only: the checksums of the data pages that follow the header, in page order.
  std::vector<std::uint32_t> page_checksums;
  std::uint64_t high_water_mark = 0;
  // Scans only: the records whose data is torn or corrupt. They are not in `entries`.
  std::vector<LogEntry> unverified_entries;
};

Status validate_record_header(const RecordKey& key, const RecordHeader& header);
std::uint32_t compute_digest(std::span<const std::uint32_t> block_checksums);
// Returns a whole record's blocks with the checksums that have `digest`, or nothing.
std::optional<BlockData> verify_digest(const Buffer& bytes, std::uint32_t digest);

using EncodedEntry = std::array<std::uint64_t, kEntrySize / sizeof(std::uint64_t)>;
EncodedEntry encode_entry(const LogEntry& entry);
Result<EntryList> decode_batch_header(std::span<const std::byte> bytes,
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
