#include "log/commit_stream.h"

#include "log/segment_io.h"

namespace twinblk::log_internal {

CommitStream::CommitStream(LogState& state, StreamOptions options, CompletionHandler on_completion)
    : state_(state), options_(options), on_completion_(std::move(on_completion)) {
  tasks_.add_task(run());
}

void CommitStream::enqueue_entry(const LogEntry& entry, BlockData data) {
  queue_.push_back({entry, std::move(data)});
  wakeup_.set_value();
}

void CommitStream::fail_queued_entries(const Status& status) {
  for (const QueuedEntry& queued : std::exchange(queue_, {})) {
    on_completion_(queued.entry, status);
  }
  is_waiting_for_segment_ = false;
  state_.segments.notify_change();
}

bool CommitStream::drop_queued_trims() {
  return std::erase_if(queue_, [](const QueuedEntry& queued) {
           return queued.entry.slot.type == EntryType::kTrim;
         }) > 0;
}

bool CommitStream::is_out_of_space() const {
  return is_waiting_for_segment() && state_.segments.get_available_count() <= reserve_count_;
}

std::optional<std::uint32_t> CommitStream::get_segment_index() const {
  return segment_ ? std::optional(segment_->index) : std::nullopt;
}

bool CommitStream::can_submit() const {
  return !queue_.empty() && commit_count_ < options_.max_commits_in_flight;
}

Future<> CommitStream::run() {
  while (true) {
    while (!can_submit()) {
      is_waiting_for_segment_ = false;
      co_await wakeup_.get_future();
    }
    co_await state_.loop.wait_for_batch();
    if (!state_.device_status.is_ok()) {
      fail_queued_entries(state_.device_status);
    }
    while (can_submit() && ensure_segment()) {
      tasks_.add_task(commit_batch());
    }
    if (can_submit()) {
      if (!std::exchange(is_waiting_for_segment_, true)) {
        state_.segments.notify_change();
      }
      co_await state_.segments.wait_for_change();
    }
  }
}

bool CommitStream::has_room(const RecordSlot& slot, std::uint64_t next_page) const {
  return next_page + slot.get_data_page_count() +
             get_summary_page_count(segment_->entries.size() + 1) <=
         segment_->identity.end_page;
}

bool CommitStream::ensure_segment() {
  if (segment_ && has_room(queue_.front().entry.slot, segment_->next_page + 1)) {
    return true;
  }
  close_segment();
  const std::optional<std::uint32_t> index = state_.segments.open_segment(reserve_count_);
  if (!index) {
    return false;
  }
  is_waiting_for_segment_ = false;
  const SegmentIdentity identity = state_.segments.get_identity(*index);
  segment_ = std::make_shared<OpenSegment>(OpenSegment{*index, identity, identity.first_page});
  segment_->entries.reserve(state_.geometry.segment_page_count);
  return true;
}

// Moves queued entries into one header page and the data pages that follow it.
void CommitStream::append_group(BufferList& pages, std::uint64_t mark,
                                std::uint64_t batch_end_page) {
  OpenSegment& segment = *segment_;
  const std::uint64_t header_page = segment.next_page++;
  const std::size_t header_position = pages.size();
  pages.emplace_back();
  header_body_.clear();
  do {
    auto& [entry, data] = queue_.front();
    const std::uint64_t page_count = entry.slot.get_data_page_count();
    const std::uint64_t body_size =
        header_body_.get_bytes().size() + kEntrySize + page_count * sizeof(std::uint32_t);
    if (get_frame_page_count(body_size) > 1 || !has_room(entry.slot, segment.next_page)) {
      break;
    }
    entry.slot.page = static_cast<std::uint32_t>(page_count > 0 ? segment.next_page : header_page);
    // A header page has room for fewer than 1024 block checksums.
    entry.slot.header_distance = (entry.slot.page - header_page) & 1023;
    encode_entry(header_body_, entry);
    if (page_count > 0) {
      header_body_.write_bytes(std::as_bytes(std::span(data.checksums)));
      pages.push_back(std::move(data.bytes));
      segment.next_page += page_count;
    }
    segment.entries.push_back(entry);
    queue_.pop_front();
  } while (!queue_.empty() && segment.next_page < batch_end_page);
  pages[header_position] = encode_frame(
      {FrameType::kBatchHeader, state_.format_id, segment.identity.generation, header_page, mark},
      header_body_.get_bytes());
}

Future<> CommitStream::commit_batch() {
  const std::shared_ptr<OpenSegment> segment = segment_;
  const std::uint64_t first_page = segment->next_page;
  const std::uint64_t batch_end_page = first_page + options_.max_batch_pages;
  const std::size_t first_entry = segment->entries.size();
  const std::uint64_t mark = ++state_.last_assigned_mark;
  BufferList pages;
  do {
    append_group(pages, mark, batch_end_page);
  } while (!queue_.empty() && segment->next_page < batch_end_page &&
           has_room(queue_.front().entry.slot, segment->next_page + 1));
  const std::size_t end_entry = segment->entries.size();

  ++commit_count_;
  ++segment->commit_count;
  Future<Status> write =
      state_.device.write(first_page * kBlockSize, std::move(pages), Durability::kSynced);
  const Status status = co_await write;
  --commit_count_;
  --segment->commit_count;

  state_.record_write_status(status);
  if (status.is_ok()) {
    state_.raise_high_water_mark(mark);
  }
  for (std::size_t position = first_entry; position < end_entry; ++position) {
    on_completion_(segment->entries[position], status);
  }
  if (segment != segment_ && segment->commit_count == 0) {
    tasks_.add_task(seal_segment(segment));
  }
  if (!queue_.empty()) {
    wakeup_.set_value();
  }
}

void CommitStream::close_segment() {
  if (const std::shared_ptr<OpenSegment> segment = std::exchange(segment_, nullptr)) {
    state_.segments.close_segment(segment->index);
    if (segment->commit_count == 0) {
      tasks_.add_task(seal_segment(segment));
    }
  }
}

// Replay trusts a summary without reading the data, so it is written after every batch is durable.
Future<> CommitStream::seal_segment(std::shared_ptr<OpenSegment> segment) {
  co_await state_.loop.yield_to_requests();
  if (state_.device_status.is_ok() &&
      state_.segments.get_segment(segment->index).live_cost_pages > 0) {
    Future<Status> write =
        write_summary(state_.device, segment->identity, segment->entries, state_.high_water_mark);
    const Status status = co_await write;
    state_.record_write_status(status);
  }
  state_.segments.seal_segment(segment->index, state_.loop.get_time());
}

}  // namespace twinblk::log_internal
