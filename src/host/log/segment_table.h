#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/synchronization.h"
#include "host/log/format/log_format.h"

namespace twinblk::log_internal {

// With fewer prepared segments, a stream may soon wait for the next: one is the reserve, and each
// stream may need another.
inline constexpr std::size_t kMinIdlePreparedCount = 3;

// For a record up to this size, reading all of it costs less than finding its block checksums.
inline constexpr std::uint64_t kMaxWholeReadBlocks = 4;

enum class SegmentState : std::uint8_t {
  kFree,
  kPreparing,  // Has a new generation, which the checkpoint being written lists.
  kReady,      // Empty, and listed in both checkpoint copies.
  kOpen,
  kClosing,  // Takes no more batches; writes or the summary are in flight.
  kSealed,
};

struct Segment {
  std::uint64_t generation = 0;
  std::uint64_t live_cost_pages = 0;
  TimePoint seal_time;
  // Of every sector, including the writes in flight. Empty while the contents are unknown.
  std::vector<Fingerprint> fingerprints;
  // By page, for the records above kMaxWholeReadBlocks that this process has written.
  std::vector<std::uint32_t> block_checksums;
  Fingerprint first_fingerprint = kNoFingerprint;  // See SegmentIdentity.
  std::uint64_t listing_number = 0;  // Of the last checkpoint that listed it, in this process.
  std::uint32_t pin_count = 0;
  std::uint32_t hung_read_count = 0;
  SegmentState state = SegmentState::kFree;
};

// The allocation state of the segments. It performs no I/O. A freed segment keeps its contents
// until a later checkpoint, which holds the trim points that freed it, has replaced its generation.
class SegmentTable {
 public:
  // The segments that `checkpoint` lists start in state kClosing. Fingerprints take 0.8% of a
  // segment in memory. Free segments keep them up to the size of the used ones plus `spare_bytes`.
  // The others are stamped for their next use, which writes them twice.
  explicit SegmentTable(const Checkpoint& checkpoint, std::uint64_t spare_bytes = 8 * kGiB);

  const Segment& get_segment(std::uint32_t index) const { return segments_[index]; }
  SegmentIdentity get_identity(std::uint32_t index) const;
  // From the start of `page` to the end of its segment, which is open or closing.
  std::span<Fingerprint> get_fingerprints(std::uint64_t page);
  // For a record that is being written.
  void store_block_checksums(const RecordSlot& slot, std::span<const std::uint32_t> checksums);
  // Returns a slot that describes only the blocks `range` of the record, so that a read needs no
  // batch header to verify them. Returns `slot` unless their checksums are in memory.
  RecordSlot narrow_slot(const RecordSlot& slot, BlockRange range) const;

  // Allocation is confined to the indexes below the limit. The limit follows a lower target only as
  // far as an available segment remains below it, because compaction needs one.
  void set_target_limit(std::uint32_t segment_count);
  // While held, the limit does not fall.
  void hold_limit(bool is_held);
  std::uint32_t get_limit() const { return limit_; }
  bool is_limit_above_target() const { return limit_ > target_limit_; }
  // One past the highest index that the log occupies, that a checkpoint lists, or that it may still
  // allocate above the target.
  std::uint32_t get_used_end() const;
  // One past the highest index that is not free.
  std::uint32_t find_allocated_end() const;

  // Free, preparing and ready segments below the limit.
  std::uint64_t get_available_count() const { return free_.size() + prepared_.size(); }
  std::size_t get_prepared_count() const { return prepared_.size(); }
  // Opens the oldest ready segment if `reserve_count` ready segments remain.
  std::optional<std::uint32_t> open_segment(std::uint32_t reserve_count);
  void close_segment(std::uint32_t index) { segments_[index].state = SegmentState::kClosing; }
  void seal_segment(std::uint32_t index, TimePoint time);

  void add_live_record(const RecordSlot& slot);
  void remove_live_record(const RecordSlot& slot);
  // A pinned segment is not freed.
  void pin_segment(std::uint32_t index) { ++segments_[index].pin_count; }
  void unpin_segment(std::uint32_t index);

  // A segment with a hung read is freed as usual, but is not available. Add one only while pinned.
  void add_hung_read(std::uint32_t index) { ++segments_[index].hung_read_count; }
  void remove_hung_read(std::uint32_t index);
  // The last resort of a full log (I12). Returns false if no such segment is free.
  bool release_hung_segment();

  // A free segment is prepared only once its contents are known. Returns the next one that needs
  // stamping, if no checkpoint lists it. One segment is stamped at a time.
  std::optional<std::uint32_t> begin_stamping();
  void finish_stamping(Fingerprint fingerprint);

  bool needs_checkpoint() const;
  // Prepares free segments and fills the segment fields of `checkpoint`.
  void begin_checkpoint(Checkpoint& checkpoint);
  void finish_checkpoint();

  // Signals the events that can unblock the streams, the checkpoint writer and the relocator.
  Future<> wait_for_change() { return changed_.wait(); }
  void notify_change() { changed_.notify_all(); }

 private:
  void free_if_unused(std::uint32_t index);
  void limit_fingerprint_memory(std::uint32_t freed_index);
  void offer_segment(std::uint32_t index);
  void lower_limit();
  // The lowest of the free segments that are used next whose contents are known, or are not.
  std::optional<std::uint32_t> find_next_segment(bool has_known_contents) const;
  bool is_listed(std::uint32_t index) const {
    return segments_[index].listing_number >= durable_listing_number_;
  }

  Geometry geometry_;
  std::uint64_t format_id_;
  std::uint64_t last_generation_;
  std::uint32_t spare_count_;
  std::uint32_t remembered_end_ = 0;  // No segment from this index on was freed with fingerprints.
  std::vector<Segment> segments_;
  absl::btree_set<std::uint32_t> free_;
  std::deque<std::uint32_t> prepared_;  // Ready, then preparing, in generation order.
  std::uint32_t limit_ = 0;
  std::uint32_t target_limit_ = 0;
  bool is_limit_held_ = false;
  bool has_opened_segment_ = false;
  std::uint32_t listed_end_ = 0;  // Covers both checkpoint copies and the one being written.
  std::uint32_t next_listed_end_ = 0;
  std::uint64_t durable_listing_number_ = 1;
  std::uint32_t stamping_end_ = 0;  // One past the index that is being stamped, or zero.
  Condition changed_;
};

}  // namespace twinblk::log_internal
