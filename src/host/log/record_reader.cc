#include "host/log/record_reader.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "host/log/segment_io.h"

namespace twinblk::log_internal {
namespace {

// Reading this many pages in vain costs less than another device read.
constexpr std::uint64_t kMaxGapPages = 12;
constexpr std::uint64_t kMaxRetainedFactor = 3;
constexpr Duration kHungReadTimeout = std::chrono::seconds(10);

struct RequestedRecord {
  std::size_t output_index;
  RecordSlot slot;
};

// Records of one segment that one device read covers.
struct RecordRun {
  std::uint32_t segment_index;
  BlockRange pages;
  absl::InlinedVector<RequestedRecord, 1> records;
  Future<Result<Buffer>> bytes;
  std::uint64_t data_page_count = 0;  // Of `records`.
};

using HungReadKey = decltype(LogState::hung_read_counts)::key_type;

HungReadKey make_hung_read_key(const RecordSlot& slot) {
  return {slot.page + slot.get_data_page_count(), slot.page};
}

BlockRange get_data_pages(const RecordSlot& slot) {
  return {slot.page, slot.get_data_page_count()};
}

// The pages that all hung reads which overlap the record have in common. Nothing if there is no
// such read.
std::optional<BlockRange> find_suspect_pages(const LogState& state, const RecordSlot& slot) {
  std::optional<BlockRange> common_pages;
  for (const auto& [key, read_count] : state.hung_read_counts) {
    const auto [end_page, first_page] = key;
    if (const BlockRange pages{first_page, end_page - first_page};
        pages.overlaps(get_data_pages(slot))) {
      const BlockRange earlier_pages = common_pages.value_or(pages);
      common_pages = earlier_pages.overlaps(pages) ? earlier_pages.intersect(pages) : BlockRange();
    }
  }
  return common_pages;
}

// A record that has only some of the suspect pages may be readable, and may be the last copy.
bool includes_hung_page(const LogState& state, const RecordSlot& slot) {
  const std::optional<BlockRange> pages = find_suspect_pages(state, slot);
  return state.hung_read_counts.contains(make_hung_read_key(slot)) ||
         (pages && pages->overlaps(get_data_pages(slot)) &&
          pages->intersect(get_data_pages(slot)) == *pages);
}

std::vector<RecordRun> find_runs(const LogState& state, const std::vector<RecordKey>& keys) {
  const std::uint64_t max_gap_pages = state.hung_read_counts.empty() ? kMaxGapPages : 0;
  std::vector<RequestedRecord> records;
  records.reserve(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const RecordSlot* slot = state.index.find_slot(keys[index]);
    if (slot != nullptr && slot->type == EntryType::kData && !find_suspect_pages(state, *slot)) {
      records.push_back({index, *slot});
    }
  }
  // Small and large records are in different segments.
  std::ranges::sort(records, {}, [](const RequestedRecord& record) { return record.slot.page; });
  std::vector<RecordRun> runs;
  for (const RequestedRecord& record : records) {
    const RecordSlot& slot = record.slot;
    const std::uint32_t segment_index = state.geometry.get_segment_index(slot.page);
    if (runs.empty() || runs.back().segment_index != segment_index ||
        slot.page < runs.back().pages.get_end() ||
        slot.page > runs.back().pages.get_end() + max_gap_pages) {
      runs.push_back({segment_index, {slot.page, 0}});
    }
    RecordRun& run = runs.back();
    run.pages.count = slot.page + slot.get_data_page_count() - run.pages.first;
    run.data_page_count += slot.get_data_page_count();
    run.records.push_back(record);
  }
  return runs;
}

// Each slice verifies about kSliceBlockCount blocks. `block_count` counts those of the current one.
Future<> extract_intact_records(LogState& state, RecordRun& run, std::uint64_t& block_count,
                                std::vector<BlockData>& output) {
  const Result<Buffer> bytes = run.bytes.take_value();
  run.bytes = {};
  state.segments.unpin_segment(run.segment_index);
  if (!bytes.is_ok()) {
    co_return;
  }
  for (const RequestedRecord& record : run.records) {
    const RecordSlot& slot = record.slot;
    if (block_count >= kSliceBlockCount) {
      co_await state.loop.yield_to_requests();
      block_count = 0;
    }
    Buffer record_bytes = bytes->get_slice((slot.page - run.pages.first) * kBlockSize,
                                           slot.get_data_page_count() * kBlockSize);
    // A slice would retain the gaps.
    if (run.pages.count > kMaxRetainedFactor * run.data_page_count) {
      record_bytes = Buffer::copy_from(record_bytes.get_bytes());
    }
    std::optional<BlockData> data =
        co_await verify_digest_in_slices(state.loop, std::move(record_bytes), slot);
    output[record.output_index] = std::move(data).value_or(BlockData());
    block_count += slot.get_data_page_count();
  }
}

Future<Result<Buffer>> read_checkpoint_page(LogState& state, std::uint64_t copy) {
  return state.device.read(copy * state.geometry.checkpoint_page_count * kBlockSize, kBlockSize);
}

// Tells a bad sector from a device that fails every read. Completes once either checkpoint's first
// page is readable. A device on which neither stays readable after a rewrite could not be opened.
Future<> wait_until_readable(LogState& state) {
  constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
  for (std::uint64_t copy = 0;; copy = 1 - copy) {
    const Result<Buffer> page = co_await read_checkpoint_page(state, copy);
    if (page.is_ok()) {
      co_return;
    }
    COUNT_PROBE("log.unreadable_checkpoint_rewritten");
    state.request_checkpoint();
    co_await state.loop.sleep_for(kProbeInterval);
  }
}

// I28: the probe waits behind a read that is only queued.
Future<> wait_until_overtaken(LogState& state) {
  co_await state.loop.sleep_for(kHungReadTimeout / 2);
  co_await wait_until_readable(state);
  if (state.read_stall_start_time) {
    state.read_stall_start_time = state.loop.get_time();
  }
  co_await state.loop.sleep_for(kHungReadTimeout / 2);
}

template <typename T>
Future<> track_hung_read(LogState& state, HungReadKey key, Future<T> read) {
  const std::uint32_t segment_index = state.geometry.get_segment_index(key.second);
  ++state.hung_read_counts[key];
  state.segments.add_hung_read(segment_index);
  co_await wait_for_any(read);
  state.segments.remove_hung_read(segment_index);
  if (--state.hung_read_counts[key] == 0) {
    state.hung_read_counts.erase(key);
  }
}

template <typename StartRead>
Future<Result<BlockData>> run_unless_hung(LogState& state, RecordSlot slot, StartRead start_read) {
  if (!includes_hung_page(state, slot)) {
    Future<Result<BlockData>> read =
        start_read(state.segments.get_identity(state.geometry.get_segment_index(slot.page)));
    Future<> overtaken = read.is_ready() ? Future<>() : wait_until_overtaken(state);
    co_await wait_for_any(read, overtaken);
    if (read.is_ready()) {
      co_return read.take_value();
    }
    COUNT_PROBE("log.hung_read_abandoned");
    state.hung_reads.add_task(track_hung_read(state, make_hung_read_key(slot), std::move(read)));
  }
  co_return make_error(ErrorCode::kTimeout, "a read of page={} exceeded timeout_s={}", slot.page,
                       kHungReadTimeout / std::chrono::seconds(1));
}

}  // namespace

Future<Result<BlockData>> read_unless_hung(LogState& state, RecordSlot slot, BlockRange range) {
  return run_unless_hung(state, slot, [&state, slot, range](const SegmentIdentity& segment) {
    return read_record_data(state.loop, state.device, segment,
                            state.segments.narrow_slot(slot, range), range);
  });
}

Future<Result<BlockData>> read_unverified_unless_hung(LogState& state, RecordSlot slot,
                                                      bool zeroes_unreadable_pages) {
  return run_unless_hung(state, slot, [=, &state](const SegmentIdentity& segment) {
    return read_unverified_record(state.device, segment, slot, zeroes_unreadable_pages);
  });
}

Future<bool> probe_device(LogState& state) {
  for (std::uint64_t copy = 0; copy < 2; ++copy) {
    const Result<Buffer> page = co_await read_checkpoint_page(state, copy);
    if (page.is_ok()) {
      co_return true;
    }
  }
  co_return false;
}

Status make_record_error(ErrorCode code, const RecordKey& key, std::string_view cause) {
  return make_error(code, "write log record volume_id={} epoch={} sequence={}: {}", key.volume_id,
                    key.epoch, key.sequence, cause);
}

Future<> read_record(LogState& state, LogEntry entry, BlockRange range,
                     Promise<Result<BlockData>> result) {
  const std::uint32_t index = state.geometry.get_segment_index(entry.slot.page);
  state.segments.pin_segment(index);
  state.record_read_start();
  Result<BlockData> data = co_await read_unless_hung(state, entry.slot, range);
  state.segments.unpin_segment(index);
  if (!data.is_ok()) {
    const RecordSlot* slot = state.index.find_slot(entry.key);
    if (slot != nullptr && slot->page == entry.slot.page) {
      COUNT_PROBE("log.record_damaged");
      state.index.mark_damaged(entry.key);
    }
    const Status& status = data.get_status();
    data = make_record_error(status.get_code(), entry.key, status.get_message());
  } else if (range == entry.slot.get_header().range && state.index.is_damaged(entry.key) &&
             state.index.find_slot(entry.key)->page == entry.slot.page) {
    state.index.mark_intact(entry.key);
  }
  const ErrorCode code = data.get_status().get_code();
  bool has_returned_data = code != ErrorCode::kIoError && code != ErrorCode::kTimeout;
  result.set_value(std::move(data));
  if (code == ErrorCode::kIoError && !std::exchange(state.is_probing_reads, true)) {
    co_await wait_until_readable(state);
    state.is_probing_reads = false;
    has_returned_data = true;
  }
  state.record_read_end(has_returned_data);
}

Future<> read_whole_records(LogState& state, std::vector<RecordKey> keys,
                            Promise<std::vector<BlockData>> result) {
  std::vector<RecordRun> runs = find_runs(state, keys);
  for (RecordRun& run : runs) {
    state.segments.pin_segment(run.segment_index);
  }
  std::vector<BlockData> output(keys.size());
  std::uint64_t block_count = 0;
  // A device that completes a read at once copies on this thread, so that is sliced too.
  co_await state.loop.yield_to_requests();
  state.record_read_start();
  for (RecordRun& run : runs) {
    run.bytes = state.device.read(run.pages.first * kBlockSize, run.pages.get_size_bytes());
    if (run.bytes.is_ready()) {
      co_await extract_intact_records(state, run, block_count, output);
    }
  }
  const auto is_pending = [](const RecordRun& run) { return run.bytes.is_pending(); };
  Future<> overtaken =
      std::ranges::any_of(runs, is_pending) ? wait_until_overtaken(state) : Future<>();
  for (RecordRun& run : runs) {
    if (run.bytes.is_pending()) {
      co_await wait_for_any(run.bytes, overtaken);
      block_count = kSliceBlockCount;
    }
    if (run.bytes.is_ready()) {
      co_await extract_intact_records(state, run, block_count, output);
    }
  }
  state.record_read_end(
      std::ranges::any_of(output, [](const BlockData& data) { return !data.bytes.is_empty(); }));
  result.set_value(std::move(output));
  // The caller reads the records of a hung run one at a time, which finds the location.
  for (RecordRun& run : runs) {
    if (run.bytes.is_pending() || run.bytes.is_ready()) {
      state.hung_reads.add_task(
          track_hung_read(state, {run.pages.get_end(), run.pages.first}, std::move(run.bytes)));
      state.segments.unpin_segment(run.segment_index);
    }
  }
}

}  // namespace twinblk::log_internal
