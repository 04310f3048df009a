#include "log/segment_table.h"

#include <algorithm>

namespace twinblk::log_internal {
namespace {

// Replay scans every prepared segment. After a refill starts, the streams can open two more
// segments before they wait for it.
constexpr std::size_t kMaxPreparedCount = 5;
constexpr std::size_t kRefillPreparedCount = 3;

}  // namespace

SegmentTable::SegmentTable(const Checkpoint& checkpoint)
    : geometry_(checkpoint.geometry),
      format_id_(checkpoint.format_id),
      last_generation_(checkpoint.last_generation),
      segments_(geometry_.segment_count) {
  for (const SegmentGeneration& listed : checkpoint.segments) {
    segments_[listed.index] = {.generation = listed.generation, .state = SegmentState::kClosing};
    listed_end_ = listed.index + 1;
  }
  set_target_limit(listed_end_);
}

SegmentIdentity SegmentTable::get_identity(std::uint32_t index) const {
  return {format_id_, segments_[index].generation, geometry_.get_first_page(index),
          geometry_.get_first_page(index + 1)};
}

void SegmentTable::set_target_limit(std::uint32_t segment_count) {
  if (segment_count == target_limit_) {
    return;
  }
  target_limit_ = segment_count;
  for (; limit_ < target_limit_; ++limit_) {
    if (segments_[limit_].state == SegmentState::kFree) {
      free_.insert(limit_);
    }
  }
  lower_limit();
  notify_change();
}

void SegmentTable::hold_limit(bool is_held) {
  is_limit_held_ = is_held;
  lower_limit();
  notify_change();
}

void SegmentTable::lower_limit() {
  if (limit_ == target_limit_ || is_limit_held_) {
    return;
  }
  std::uint32_t reserve_end = free_.empty() ? limit_ : *free_.begin() + 1;
  for (const std::uint32_t index : prepared_) {
    reserve_end = std::min(reserve_end, index + 1);
  }
  limit_ = target_limit_ == 0 ? 0 : std::max(target_limit_, reserve_end);
  free_.erase(free_.lower_bound(limit_), free_.end());
  for (const std::uint32_t index : prepared_) {
    if (index >= limit_) {
      segments_[index].state = SegmentState::kFree;
    }
  }
  std::erase_if(prepared_, [this](std::uint32_t index) { return index >= limit_; });
}

std::uint32_t SegmentTable::get_used_end() const {
  return is_limit_above_target() ? std::max(listed_end_, limit_) : listed_end_;
}

std::uint32_t SegmentTable::find_allocated_end() const {
  std::uint32_t end = listed_end_;
  while (end > 0 && segments_[end - 1].state == SegmentState::kFree) {
    --end;
  }
  return end;
}

std::optional<std::uint32_t> SegmentTable::open_segment(std::uint32_t reserve_count) {
  if (prepared_.size() <= reserve_count ||
      segments_[prepared_[reserve_count]].state != SegmentState::kReady) {
    return std::nullopt;
  }
  const std::uint32_t index = prepared_.front();
  prepared_.pop_front();
  segments_[index].state = SegmentState::kOpen;
  notify_change();
  return index;
}

void SegmentTable::seal_segment(std::uint32_t index, TimePoint time) {
  segments_[index].state = SegmentState::kSealed;
  segments_[index].seal_time = time;
  free_if_unused(index);
  notify_change();
}

void SegmentTable::add_live_record(const RecordSlot& slot) {
  segments_[geometry_.get_segment_index(slot.page)].live_cost_pages += slot.get_cost_pages();
}

void SegmentTable::remove_live_record(const RecordSlot& slot) {
  const std::uint32_t index = geometry_.get_segment_index(slot.page);
  CHECK(segments_[index].live_cost_pages >= slot.get_cost_pages());
  segments_[index].live_cost_pages -= slot.get_cost_pages();
  free_if_unused(index);
}

void SegmentTable::unpin_segment(std::uint32_t index) {
  --segments_[index].pin_count;
  free_if_unused(index);
}

void SegmentTable::free_if_unused(std::uint32_t index) {
  Segment& segment = segments_[index];
  if (segment.live_cost_pages > 0 || segment.pin_count > 0 ||
      segment.state != SegmentState::kSealed) {
    return;
  }
  segment.state = SegmentState::kFree;
  if (index < limit_) {
    free_.insert(index);
    lower_limit();
  }
  notify_change();
}

bool SegmentTable::needs_checkpoint() const {
  return (prepared_.size() <= kRefillPreparedCount && !free_.empty()) ||
         (listed_end_ > limit_ && segments_[listed_end_ - 1].state == SegmentState::kFree);
}

void SegmentTable::begin_checkpoint(Checkpoint& checkpoint) {
  while (prepared_.size() < kMaxPreparedCount && !free_.empty()) {
    const std::uint32_t index = *free_.begin();
    free_.erase(free_.begin());
    segments_[index] = {.generation = ++last_generation_, .state = SegmentState::kPreparing};
    prepared_.push_back(index);
    listed_end_ = std::max(listed_end_, index + 1);
  }
  next_listed_end_ = find_allocated_end();
  checkpoint.last_generation = last_generation_;
  for (std::uint32_t index = 0; index < next_listed_end_; ++index) {
    if (segments_[index].state != SegmentState::kFree) {
      checkpoint.segments.push_back({index, segments_[index].generation});
    }
  }
}

void SegmentTable::finish_checkpoint() {
  for (const std::uint32_t index : prepared_) {
    segments_[index].state = SegmentState::kReady;
  }
  listed_end_ = next_listed_end_;
  notify_change();
}

}  // namespace twinblk::log_internal
