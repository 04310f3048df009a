#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "host/log/commit_stream.h"
#include "host/log/pending_appends.h"

namespace twinblk::log_internal {

// Frees segments by copying their live records: out of mostly dead segments when space is short
// (compaction), and from above the limit (evacuation). It has its own stream, which may use the
// segment that the append streams leave in reserve (I12). When compaction cannot free a segment, it
// fails the waiting appends with kNoSpace.
class Relocator {
 public:
  Relocator(LogState& state, const PendingAppends& appends, CommitStream& small_stream,
            CommitStream& bulk_stream);

 private:
  // The result of one pass over the segment table.
  struct Survey {
    std::optional<std::uint32_t> cheapest;      // Below the limit, within the compaction threshold.
    std::optional<std::uint32_t> cheapest_old;  // The same, among old segments.
    std::optional<std::uint32_t> highest_old;   // At or above the limit.
    bool has_transient_segment = false;         // One that will be sealed or freed without help.
  };

  struct StoredRecord {
    LogEntry entry;
    BlockData data;
  };

  Future<> run();
  Future<> start_next_step();
  Survey survey_segments() const;
  bool close_segments_above_limit();
  bool close_compactable_segments();
  void fail_waiting_appends();

  Future<> relocate_segment(std::uint32_t index);
  Future<> relocate_records(std::span<const LogEntry> entries);
  // Keeps as many blocks of a damaged record as it can.
  Future<StoredRecord> read_for_relocation(LogEntry entry);
  bool is_live(const LogEntry& entry) const;
  void complete_entry(const LogEntry& entry, const Status& status);

  LogState& state_;
  const PendingAppends& appends_;
  const std::array<CommitStream*, 2> append_streams_;
  SegmentIdentity source_;
  std::uint64_t pending_count_ = 0;
  bool has_failed_entry_ = false;
  CommitStream stream_;
  Future<> task_;
};

}  // namespace twinblk::log_internal
