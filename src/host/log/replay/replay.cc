#include "host/log/replay/replay.h"

#include <algorithm>
#include <deque>

#include "base/probe.h"
#include "host/log/checkpoint_io.h"
#include "host/log/segment_io.h"

namespace twinblk::log_internal {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
// A scan holds a whole segment in memory.
constexpr std::uint64_t kMaxConcurrentScans = 2;

class Replayer {
 public:
  explicit Replayer(LogState& state) : state_(state) {}

  Future<Status> replay(Checkpoint& checkpoint) {
    for (const TrimPoint& trim_point : checkpoint.trim_points) {
      apply_trim_point(trim_point);
    }
    for (const RecordKey& mark : checkpoint.commit_marks) {
      state_.index.raise_commit_mark(mark);
    }
    std::vector<SegmentGeneration> segments = checkpoint.segments;
    std::ranges::sort(segments, {}, &SegmentGeneration::generation);
    Status status = co_await load_segments(segments);
    CO_RETURN_IF_ERROR(status);
    co_await resolve_duplicates();
    if (std::ranges::any_of(scanned_segments_, &LoadedSegment::has_corrupt_header)) {
      status = co_await store_incomplete_writer(checkpoint);
      CO_RETURN_IF_ERROR(status);
    }
    for (LoadedSegment& segment : scanned_segments_) {
      keep_damaged_records(segment);
      status = co_await summarize_segment(segment);
      CO_RETURN_IF_ERROR(status);
    }
    for (const SegmentGeneration& segment : checkpoint.segments) {
      state_.segments.seal_segment(segment.index, state_.loop.get_time());
    }
    co_return status;
  }

 private:
  struct LoadedSegment : SegmentFindings {
    std::uint32_t index = 0;
    bool has_summary = false;
  };

  Future<Result<LoadedSegment>> load_segment(std::uint32_t index) {
    const SegmentIdentity identity = state_.segments.get_identity(index);
    Result<EntryList> summary = co_await read_summary(state_.device, identity);
    Result<SegmentFindings> findings = SegmentFindings();
    const bool has_summary = summary.is_ok();
    if (has_summary) {
      findings->contents = *std::move(summary);
    } else {
      const Semaphore::Permit permit = co_await scan_permits_.acquire();
      findings = co_await scan_segment(state_.device, identity);
      CO_RETURN_IF_ERROR(findings);
    }
    LoadedSegment segment{*std::move(findings), index, has_summary};
    co_return segment;
  }

  // Reads in parallel and applies in the given order.
  Future<Status> load_segments(const std::vector<SegmentGeneration>& segments) {
    std::deque<Future<Result<LoadedSegment>>> loads;
    auto next = segments.begin();
    while (next != segments.end() || !loads.empty()) {
      for (; next != segments.end() && loads.size() < kMaxConcurrentReads; ++next) {
        loads.push_back(load_segment(next->index));
      }
      Result<LoadedSegment> segment = co_await loads.front();
      loads.pop_front();
      CO_RETURN_IF_ERROR(segment);
      apply_entries(segment->contents);
      if (!segment->has_summary) {
        scanned_segments_.push_back(*std::move(segment));
      }
    }
    co_return Status();
  }

  void apply_trim_point(const TrimPoint& trim_point) {
    state_.index.trim_volume(trim_point.volume_id, trim_point.sequence);
    state_.index.raise_anchor(trim_point.volume_id, trim_point.anchor);
  }

  void apply_entries(const EntryList& contents) {
    state_.raise_high_water_mark(contents.high_water_mark);
    for (const LogEntry& entry : contents.entries) {
      if (entry.slot.type == EntryType::kTrim) {
        apply_trim_point(extract_trim_point(entry));
      } else if (entry.slot.type == EntryType::kCommitMark) {
        state_.index.raise_commit_mark(entry.key);
      } else if (!state_.index.insert_record(entry)) {
        duplicates_.push_back(entry);
      }
    }
  }

  // It precedes the summaries, which would hide the corrupt header from the next replay.
  Future<Status> store_incomplete_writer(Checkpoint& checkpoint) {
    COUNT_PROBE("log.corrupt_header_found");
    std::vector<std::uint64_t>& writer_ids = checkpoint.incomplete_writer_ids;
    std::erase(writer_ids, checkpoint.writer_id);
    writer_ids.push_back(checkpoint.writer_id);
    if (writer_ids.size() > kMaxIncompleteWriterCount) {
      writer_ids.erase(writer_ids.begin());
    }
    state_.incomplete_writer_ids = writer_ids;
    checkpoint.number = ++state_.checkpoint_number;
    return write_checkpoint(state_.device, checkpoint, state_.first_checkpoint_copy);
  }

  // I9. A committed record was durable, so one that seems torn has lost a write.
  void keep_damaged_records(LoadedSegment& segment) {
    for (const LogEntry& entry : segment.torn_entries) {
      const std::optional<RecordKey> mark = state_.index.find_commit_mark(entry.key.volume_id);
      if (mark && mark->epoch == entry.key.epoch && mark->sequence >= entry.key.sequence) {
        segment.corrupt_entries.push_back(entry);
      } else {
        COUNT_PROBE("log.torn_record_dropped");
      }
    }
    for (LogEntry entry : segment.corrupt_entries) {
      entry.slot.has_bad_blocks = 1;
      if (state_.index.insert_record(entry)) {
        COUNT_PROBE("log.corrupt_record_kept");
        segment.contents.entries.push_back(entry);
      }
    }
  }

  Future<bool> verify_copy(RecordSlot slot) {
    if (slot.type == EntryType::kZero) {
      co_return true;
    }
    const SegmentIdentity identity =
        state_.segments.get_identity(state_.geometry.get_segment_index(slot.page));
    const BlockRange range = slot.get_header().range;
    const Result<BlockData> data =
        co_await read_record_data(state_.loop, state_.device, identity, slot, range);
    co_return data.is_ok();
  }

  // The oldest intact copy wins. This undoes an interrupted relocation, which frees the reserved
  // segment that it took.
  Future<> resolve_duplicate(LogEntry duplicate) {
    const RecordSlot* slot = state_.index.find_slot(duplicate.key);
    if (slot == nullptr) {
      co_return;
    }
    COUNT_PROBE("log.duplicate_replayed");
    const bool is_original_intact = co_await verify_copy(*slot);
    if (is_original_intact) {
      co_return;
    }
    const bool is_duplicate_intact = co_await verify_copy(duplicate.slot);
    if (is_duplicate_intact) {
      COUNT_PROBE("log.repair_replayed");
      state_.index.replace_record(duplicate);
    }
  }

  Future<> resolve_duplicates() {
    std::deque<Future<>> checks;
    auto next = duplicates_.begin();
    while (next != duplicates_.end() || !checks.empty()) {
      for (; next != duplicates_.end() && checks.size() < kMaxConcurrentReads; ++next) {
        checks.push_back(resolve_duplicate(*next));
      }
      co_await checks.front();
      checks.pop_front();
    }
  }

  Future<Status> summarize_segment(const LoadedSegment& segment) {
    const SegmentIdentity identity = state_.segments.get_identity(segment.index);
    const std::vector<LogEntry>& entries = segment.contents.entries;
    const std::uint64_t summary_page_count = get_summary_page_count(entries.size());
    // The writer leaves room for the summary, but the device's contents are not trusted.
    const bool has_room = std::ranges::all_of(entries, [&](const LogEntry& entry) {
      const std::uint64_t page_count = std::max<std::uint64_t>(entry.slot.get_data_page_count(), 1);
      return entry.slot.page + page_count + summary_page_count <= identity.end_page;
    });
    if (state_.segments.get_segment(segment.index).live_cost_pages == 0 || !has_room) {
      return Future<Status>::make_ready();
    }
    COUNT_PROBE("log.segment_sealed_by_replay");
    SummaryBuilder summary;
    for (const LogEntry& entry : entries) {
      summary.add_entry(encode_entry(entry));
    }
    summary.set_header(identity, segment.contents.high_water_mark);
    return write_summary(state_.device, identity, summary.take_pages());
  }

  LogState& state_;
  Semaphore scan_permits_{kMaxConcurrentScans};
  std::vector<LoadedSegment> scanned_segments_;
  std::vector<LogEntry> duplicates_;
};

}  // namespace

Future<Result<std::unique_ptr<LogState>>> replay_log(EventLoop& loop, Device& device,
                                                     std::uint64_t segment_size_bytes) {
  // After a process crash the device can return writes that a power loss would still drop.
  Status status = co_await device.sync();
  CO_RETURN_IF_ERROR(status);
  Result<LoadedCheckpoint> loaded = co_await load_checkpoint(loop, device, segment_size_bytes);
  CO_RETURN_IF_ERROR(loaded);
  auto state = std::make_unique<LogState>(loop, device, loaded->checkpoint);
  state->first_checkpoint_copy = loaded->copy_index ^ 1;
  Replayer replayer(*state);
  status = co_await replayer.replay(loaded->checkpoint);
  CO_RETURN_IF_ERROR(status);
  state->replayed_checkpoint = loaded->checkpoint;
  co_return std::move(state);
}

}  // namespace twinblk::log_internal
