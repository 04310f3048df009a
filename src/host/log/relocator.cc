#include "host/log/relocator.h"

#include <algorithm>

#include "base/probe.h"
#include "host/log/bad_sector_timeout.h"
#include "host/log/record_reader.h"
#include "host/log/segment_io.h"

namespace twinblk::log_internal {
namespace {

constexpr StreamOptions kRelocationStreamOptions{.max_commits_in_flight = 1,
                                                 .max_batch_pages = 256};
// Destage frees most records within 2 s, so younger segments are copied only for a waiting append.
constexpr Duration kMinSegmentAge = std::chrono::seconds(3);
constexpr Duration kEvacuationPollInterval = std::chrono::seconds(1);
constexpr Duration kReadRetryDelay = std::chrono::milliseconds(50);
constexpr int kReadAttemptCount = 3;
constexpr std::uint64_t kMaxChunkCostPages = 256;
constexpr std::size_t kSliceEntryCount = 128;

}  // namespace

Relocator::Relocator(LogState& state, const PendingAppends& appends, CommitStream& small_stream,
                     CommitStream& bulk_stream)
    : state_(state),
      appends_(appends),
      append_streams_{&small_stream, &bulk_stream},
      stream_(state, kRelocationStreamOptions),
      task_(run()) {}

Future<> Relocator::run() {
  while (state_.device_status.is_ok()) {
    co_await start_next_step();
  }
}

// Returns a relocation, or the event after which another decision is due.
Future<> Relocator::start_next_step() {
  SegmentTable& segments = state_.segments;
  if (close_segments_above_limit()) {
    return Future<>::make_ready();
  }
  const std::uint64_t available_count = segments.get_available_count();
  const bool is_shrinking =
      segments.is_limit_above_target() || segments.find_allocated_end() > segments.get_limit();
  const bool is_space_low = available_count <= std::max(2U, segments.get_limit() / 8);
  if (!is_shrinking && !is_space_low) {
    return segments.wait_for_change();
  }
  const Survey survey = survey_segments();
  const bool has_waiting_append =
      std::ranges::any_of(append_streams_, &CommitStream::is_out_of_space);
  if (has_waiting_append || (is_shrinking && available_count < 2)) {
    if (survey.cheapest && available_count > 0) {
      return relocate_segment(*survey.cheapest);
    }
    if (!survey.has_transient_segment) {
      if (close_compactable_segments()) {
        return Future<>::make_ready();
      }
      if (has_waiting_append && segments.release_hung_segment()) {
        COUNT_PROBE("log.hung_segment_reused");
        return Future<>::make_ready();
      }
      fail_waiting_appends();
    }
  } else if (survey.highest_old) {
    return relocate_segment(*survey.highest_old);
  } else if (is_space_low && survey.cheapest_old && available_count > 0 &&
             segments.get_segment(*survey.cheapest_old).live_cost_pages <=
                 state_.geometry.get_compaction_threshold_pages() / 2) {
    return relocate_segment(*survey.cheapest_old);
  }
  if (is_shrinking) {
    return wait_at_most(state_.loop, kEvacuationPollInterval, segments.wait_for_change());
  }
  return segments.wait_for_change();
}

Relocator::Survey Relocator::survey_segments() const {
  const SegmentTable& segments = state_.segments;
  const TimePoint max_old_seal_time = state_.loop.get_time() - kMinSegmentAge;
  const std::uint64_t threshold_pages = state_.geometry.get_compaction_threshold_pages();
  const auto select_cheaper = [&](std::optional<std::uint32_t>& best, std::uint32_t index) {
    if (!best ||
        segments.get_segment(index).live_cost_pages < segments.get_segment(*best).live_cost_pages) {
      best = index;
    }
  };
  Survey survey;
  const std::uint32_t end = segments.find_allocated_end();
  for (std::uint32_t index = 0; index < end; ++index) {
    const Segment& segment = segments.get_segment(index);
    const bool is_sealed = segment.state == SegmentState::kSealed;
    const bool is_old = segment.seal_time <= max_old_seal_time;
    if (!is_sealed || segment.live_cost_pages == 0) {
      survey.has_transient_segment |= is_sealed || segment.state == SegmentState::kClosing;
    } else if (index >= segments.get_limit()) {
      survey.highest_old = is_old ? index : survey.highest_old;
    } else if (segment.live_cost_pages <= threshold_pages) {
      select_cheaper(survey.cheapest, index);
      if (is_old) {
        select_cheaper(survey.cheapest_old, index);
      }
    }
  }
  return survey;
}

bool Relocator::close_segments_above_limit() {
  bool has_closed_segment = false;
  for (CommitStream* stream : {append_streams_[0], append_streams_[1], &stream_}) {
    const std::optional<std::uint32_t> index = stream->get_segment_index();
    if (index && *index >= state_.segments.get_limit()) {
      stream->close_segment();
      has_closed_segment = true;
    }
  }
  return has_closed_segment;
}

bool Relocator::close_compactable_segments() {
  for (CommitStream* stream : {&stream_, append_streams_[1], append_streams_[0]}) {
    // Compacting the relocation target into another target would gain nothing.
    const std::uint64_t max_cost_pages =
        stream == &stream_ ? 0 : state_.geometry.get_compaction_threshold_pages();
    const std::optional<std::uint32_t> index = stream->get_segment_index();
    if (index && state_.segments.get_segment(*index).live_cost_pages <= max_cost_pages) {
      stream->close_segment();
      return true;
    }
  }
  return false;
}

void Relocator::fail_waiting_appends() {
  for (CommitStream* stream : append_streams_) {
    if (stream->is_out_of_space()) {
      COUNT_PROBE("log.out_of_space");
      stream->fail_queued_entries(
          make_error(ErrorCode::kNoSpace, "the write log is full: cost_bytes={} limit_bytes={}",
                     state_.index.get_total_cost_bytes(),
                     state_.geometry.get_first_page(state_.segments.get_limit()) * kBlockSize));
    }
  }
}

bool Relocator::is_live(const LogEntry& entry) const {
  const RecordSlot* slot = state_.index.find_slot(entry.key);
  return entry.slot.is_record() && slot != nullptr && slot->page == entry.slot.page;
}

Future<> Relocator::relocate_segment(std::uint32_t index) {
  SegmentTable& segments = state_.segments;
  const bool is_evacuation = index >= segments.get_limit();
  if (is_evacuation) {
    COUNT_PROBE("log.segment_evacuated");
  } else {
    COUNT_PROBE("log.segment_compacted");
  }
  // Only compaction returns a segment below the limit, so only compaction may use the reserve.
  stream_.set_reserve_count(is_evacuation ? 1 : 0);
  segments.hold_limit(true);
  segments.pin_segment(index);
  source_ = segments.get_identity(index);
  has_failed_entry_ = false;

  const Result<EntryList> summary = co_await read_summary(state_.device, source_);
  if (summary.is_ok()) {
    co_await relocate_records(summary->entries);
  }
  if (!has_failed_entry_ && segments.get_segment(index).live_cost_pages > 0) {
    COUNT_PROBE("log.relocated_without_summary");
    const std::vector<LogEntry> entries = state_.index.list_records(source_);
    co_await relocate_records(entries);
  }
  segments.unpin_segment(index);
  segments.hold_limit(false);
}

Future<> Relocator::relocate_records(std::span<const LogEntry> entries) {
  while (!entries.empty() && !has_failed_entry_) {
    std::uint64_t work_pages = 0;  // Read on this thread since the last yield.
    std::vector<Future<StoredRecord>> reads;
    for (std::uint64_t cost_pages = 0; !entries.empty() && cost_pages < kMaxChunkCostPages;
         entries = entries.subspan(1)) {
      if (work_pages >= kSliceBlockCount || entries.size() % kSliceEntryCount == 0) {
        co_await state_.loop.yield_to_requests();
        work_pages = 0;
      }
      if (is_live(entries.front())) {
        const RecordSlot slot = *state_.index.find_slot(entries.front().key);
        reads.push_back(read_for_relocation({entries.front().key, slot}));
        cost_pages += slot.get_cost_pages();
        work_pages += reads.back().is_ready() ? slot.get_cost_pages() : 0;
      }
    }
    for (Future<StoredRecord>& read : reads) {
      co_await wait_for_any(read);
    }
    for (Future<StoredRecord>& read : reads) {
      StoredRecord record = read.take_value();
      ++pending_count_;
      stream_.enqueue_entry(record.entry, std::move(record.data),
                            std::bind_front(&Relocator::complete_entry, this));
    }
    while (pending_count_ > 0) {
      if (stream_.is_out_of_space()) {
        stream_.fail_queued_entries(make_error(ErrorCode::kNoSpace, "no segment is available"));
      } else {
        co_await state_.segments.wait_for_change();
      }
    }
  }
}

Future<Relocator::StoredRecord> Relocator::read_for_relocation(LogEntry entry) {
  RecordSlot& slot = entry.slot;
  if (slot.type != EntryType::kData) {
    co_return StoredRecord{entry};
  }
  // Since then, each attempt has had an I/O error on an otherwise readable device.
  TimePoint error_start_time = state_.loop.get_time();
  for (int attempt = 1;; ++attempt) {
    Result<BlockData> data = co_await read_unless_hung(state_, slot, slot.get_header().range);
    if (data.is_ok()) {
      slot.digest = compute_digest(data->checksums);
      slot.checksum_function = ChecksumFunction::kXxh3;
      slot.has_bad_blocks = 0;
      StoredRecord record{entry, *std::move(data)};
      co_return std::move(record);
    }
    if (attempt >= kReadAttemptCount) {
      // I12: the record's repair from another copy may be waiting for this relocation.
      const bool is_needed = is_live(entry) && !appends_.has_record(entry.key);
      // Giving up erases a sector, which a reset of the device may make readable again.
      const bool may_erase =
          !is_needed || state_.loop.get_time() >= error_start_time + kBadSectorTimeout;
      const ErrorCode code = data.get_status().get_code();
      if (code == ErrorCode::kCorruption || (code == ErrorCode::kIoError && may_erase)) {
        data = co_await read_unverified_unless_hung(state_, slot, may_erase);
      }
      if (data.is_ok()) {
        COUNT_PROBE("log.damaged_record_relocated");
        slot.has_bad_blocks = 1;
        StoredRecord record{entry, *std::move(data)};
        co_return std::move(record);
      }
      const ErrorCode last_code = data.get_status().get_code();
      if (!is_needed || last_code == ErrorCode::kCorruption ||
          (last_code == ErrorCode::kIoError && may_erase)) {
        COUNT_PROBE("log.lost_record_relocated");
        slot.type = EntryType::kLost;
        co_return StoredRecord{entry};
      }
      if (is_live(entry)) {
        // The lease holder then rewrites it from the other copy, if there is one.
        state_.index.mark_damaged(entry.key);
      }
    }
    co_await state_.loop.sleep_for(kReadRetryDelay);
    bool is_bad_sector = false;
    if (data.get_status().get_code() == ErrorCode::kIoError) {
      is_bad_sector = co_await probe_device(state_);
    }
    if (!is_bad_sector) {
      error_start_time = state_.loop.get_time();
    }
  }
}

void Relocator::complete_entry(const LogEntry& entry, const Status& status) {
  const RecordSlot* slot = state_.index.find_slot(entry.key);
  if (!status.is_ok()) {
    has_failed_entry_ = true;
  } else if (slot != nullptr && slot->page >= source_.first_page && slot->page < source_.end_page) {
    state_.index.replace_record(entry);
  }
  if (--pending_count_ == 0) {
    state_.segments.notify_change();
  }
}

}  // namespace twinblk::log_internal
