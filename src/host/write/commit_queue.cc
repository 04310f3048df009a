#include "host/write/commit_queue.h"

#include <ranges>
#include <utility>

#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk {

void CommitQueue::push_record(Entry entry, const StageTicket& ticket, TimePoint now) {
  entry.header.key_id = entry.data.key_id;
  cost_bytes_ += entry.header.get_cost_bytes();
  const Entry& stored = entries_.emplace_back(std::move(entry));
  if (writer_ != nullptr) {
    writer_->append_record(stored.header, stored.data, ticket, now);
  }
}

CommitQueue::Entry CommitQueue::pop_record(WritePause& pause) {
  entries_.front().timer.finish_request();
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  cost_bytes_ -= entry.header.get_cost_bytes();
  if (resent_count_ > 0) {
    --resent_count_;
  }
  pause.record_commit(entry.header.range);
  if (resent_count_ == 0 && !superseded_.empty()) {
    for (Entry& superseded : std::exchange(superseded_, {})) {
      superseded.timer.finish_request();
      pause.complete_write(superseded.completion);
    }
  }
  notify_progress();
  return entry;
}

// A recovery may have kept the first versions, and a migration's destination may have served them.
// A crash between two records for one block would then return it to the earlier write.
void CommitQueue::remove_superseded_blocks() {
  std::vector<BlockRange> later_ranges;
  Entries queued = std::exchange(entries_, {});
  for (; !queued.empty(); queued.pop_back()) {
    Entry& entry = queued.back();
    const BlockRange range = entry.header.range;
    const std::vector<BlockRange> parts = subtract_ranges({range}, later_ranges);
    later_ranges.push_back(range);
    later_ranges = merge_ranges(std::move(later_ranges));
    if ((parts.size() == 1 && parts.front() == range) ||
        (parts.size() > 1 &&
         queued.size() + entries_.size() + blocked_record_count_ + parts.size() >
             kMaxUncommittedRecords)) {
      entries_.push_front(std::move(entry));
      continue;
    }
    COUNT_PROBE("host.superseded_blocks_not_resent");
    const BlockData data = std::exchange(entry.data, {});
    for (const BlockRange& part : std::views::reverse(parts)) {
      entries_.push_front({.header = {part, entry.header.is_zero, entry.header.key_id},
                           .data = entry.header.is_zero
                                       ? BlockData()
                                       : data.get_slice(part.first - range.first, part.count),
                           .is_abandoned = entry.is_abandoned,
                           .submitter_id = entry.submitter_id});
      cost_bytes_ += entries_.front().header.get_cost_bytes();
    }
    cost_bytes_ -= entry.header.get_cost_bytes();
    superseded_.push_back(std::move(entry));
  }
}

void CommitQueue::set_writer(FragmentWriter& writer, TimePoint now) {
  remove_superseded_blocks();
  writer_ = &writer;
  resent_count_ = entries_.size();
  for (const Entry& entry : entries_) {
    COUNT_PROBE("host.record_resent");
    writer_->append_record(entry.header, entry.data, {}, now);
  }
  notify_progress();
}

// Another holder may drop the tail, and serve its blocks' earlier contents, before the next writer
// starts.
void CommitQueue::remove_writer() {
  writer_ = nullptr;
  if (std::ranges::none_of(entries_, &Entry::is_tail_copy)) {
    return;
  }
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entry.is_tail_copy) {
      cost_bytes_ -= entry.header.get_cost_bytes();
      entry.completion.set_value(Status(ErrorCode::kUnavailable, "the fragment has ended"));
    } else {
      entries_.push_back(std::move(entry));
    }
  }
}

void CommitQueue::fail_completions(const Status& error) {
  for (Entry& entry : entries_) {
    entry.completion.set_value(error);
    entry.timer = {};
    entry.is_abandoned = true;
  }
  for (Entry& entry : std::exchange(superseded_, {})) {
    entry.completion.set_value(error);
  }
}

void CommitQueue::abandon_records(SubmitterId submitter_id) {
  const auto abandon_entry = [&](Entry& entry) {
    entry.is_abandoned |= entry.submitter_id == submitter_id;
  };
  std::ranges::for_each(entries_, abandon_entry);
  std::ranges::for_each(superseded_, abandon_entry);
}

void CommitQueue::drop_abandoned_records() {
  if (std::ranges::none_of(entries_, &Entry::is_abandoned)) {
    return;
  }
  // A superseded write has no data of its own.
  const auto loses_data = [this](const Entry& superseded) {
    return !superseded.is_abandoned && std::ranges::any_of(entries_, [&](const Entry& entry) {
      return entry.is_abandoned && entry.header.range.overlaps(superseded.header.range);
    });
  };
  for (auto next = std::ranges::find_if(superseded_, loses_data); next != superseded_.end();
       next = std::ranges::find_if(superseded_, loses_data)) {
    abandon_records(next->submitter_id);
  }
  const Status error(ErrorCode::kUnavailable,
                     "a connection closed and the volume moved before the commit");
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entry.is_abandoned) {
      cost_bytes_ -= entry.header.get_cost_bytes();
      entry.completion.set_value(error);
    } else {
      entries_.push_back(std::move(entry));
    }
  }
  for (Entry& entry : std::exchange(superseded_, {})) {
    if (entry.is_abandoned) {
      entry.completion.set_value(error);
    } else if (entries_.empty()) {
      // The records that replaced it have committed.
      entry.timer.finish_request();
      entry.completion.set_value(Status());
    } else {
      superseded_.push_back(std::move(entry));
    }
  }
  resent_count_ = std::min(resent_count_, entries_.size());
  notify_progress();
}

const CommitQueue::Entry* CommitQueue::find_newest_record(std::uint64_t block) const {
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (entry.header.range.overlaps({block, 1})) {
      return &entry;
    }
  }
  return nullptr;
}

bool CommitQueue::may_merge_block(std::uint64_t block, SubmitterId submitter_id) const {
  const Entry* entry = find_newest_record(block);
  return entry == nullptr || (entry->submitter_id == submitter_id && !entry->is_abandoned);
}

std::optional<BlockData> CommitQueue::find_block(std::uint64_t block) const {
  const Entry* entry = find_newest_record(block);
  if (entry == nullptr) {
    return std::nullopt;
  }
  return entry->header.is_zero ? BlockData{.bytes = Buffer::allocate_zeroed(kBlockSize)}
                               : entry->data.get_slice(block - entry->header.range.first, 1);
}

}  // namespace twinblk
