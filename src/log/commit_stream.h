#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/task_set.h"
#include "log/log_state.h"

namespace twinblk::log_internal {

struct StreamOptions {
  std::uint32_t max_commits_in_flight = 1;
  std::uint64_t max_batch_pages = 0;
};

// Group commit into one open segment at a time. Each batch is one synced device write.
class CommitStream {
 public:
  // Receives each entry once: with its position when it is durable, or with the error.
  using CompletionHandler = std::function<void(const LogEntry&, const Status&)>;

  CommitStream(LogState& state, StreamOptions options, CompletionHandler on_completion);

  // The stream assigns the entry's position.
  void enqueue_entry(const LogEntry& entry, BlockData data);
  void fail_queued_entries(const Status& status);
  // Drops the queued trim entries without completing them, and returns true if there were any.
  bool drop_queued_trims();

  // The number of ready segments that the stream must leave.
  void set_reserve_count(std::uint32_t reserve_count) { reserve_count_ = reserve_count; }
  // True from a failure to open a segment, which it signals as a change of the segment table, until
  // it has opened one or has nothing left to write.
  bool is_waiting_for_segment() const { return is_waiting_for_segment_ && !queue_.empty(); }
  // True if it waits for a segment that no checkpoint can provide.
  bool is_out_of_space() const;

  std::optional<std::uint32_t> get_segment_index() const;
  void close_segment();

 private:
  struct QueuedEntry {
    LogEntry entry;
    BlockData data;
  };
  struct OpenSegment {
    std::uint32_t index = 0;
    SegmentIdentity identity;
    std::uint64_t next_page = 0;
    std::uint32_t commit_count = 0;
    std::vector<LogEntry> entries;
  };

  Future<> run();
  bool can_submit() const;
  bool has_room(const RecordSlot& slot, std::uint64_t next_page) const;
  bool ensure_segment();
  void append_group(BufferList& pages, std::uint64_t mark, std::uint64_t batch_end_page);
  Future<> commit_batch();
  Future<> seal_segment(std::shared_ptr<OpenSegment> segment);

  LogState& state_;
  const StreamOptions options_;
  const CompletionHandler on_completion_;
  std::deque<QueuedEntry> queue_;
  std::shared_ptr<OpenSegment> segment_;
  std::uint32_t commit_count_ = 0;
  std::uint32_t reserve_count_ = 1;
  bool is_waiting_for_segment_ = false;
  ByteWriter header_body_;
  Promise<void> wakeup_;
  TaskSet tasks_;
};

}  // namespace twinblk::log_internal
