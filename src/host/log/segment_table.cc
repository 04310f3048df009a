#include "host/log/segment_table.h"

#include <algorithm>

namespace twinblk::log_internal {
namespace {

// Replay scans every prepared segment. After a refill starts, the streams can open two more
// segments before they wait for it.
constexpr std::size_t kMaxPreparedCount = 5;
constexpr std::size_t kRefillPreparedCount = 3;

}  // namespace

SegmentTable::SegmentTable(const Checkpoint& checkpoint, std::uint64_t spare_bytes)
    : geometry_(checkpoint.geometry),
      format_id_(checkpoint.format_id),
      last_generation_(checkpoint.last_generation),
      spare_count_(geometry_.count_segments_below(spare_bytes)),
      segments_(geometry_.segment_count) {
  for (const SegmentGeneration& listed : checkpoint.segments) {
    segments_[listed.index] = {.generation = listed.generation,
                               .first_fingerprint = listed.first_fingerprint,
                               .listing_number = durable_listing_number_,
                               .state = SegmentState::kClosing};
    listed_end_ = listed.index + 1;
  }
  set_target_limit(listed_end_);
}

SegmentIdentity SegmentTable::get_identity(std::uint32_t index) const {
  return {format_id_, segments_[index].generation, geometry_.get_first_page(index),
          geometry_.get_first_page(index + 1), segments_[index].first_fingerprint};
}

std::span<Fingerprint> SegmentTable::get_fingerprints(std::uint64_t page) {
  const std::uint32_t index = geometry_.get_segment_index(page);
  return std::span(segments_[index].fingerprints)
      .subspan((page - geometry_.get_first_page(index)) * kPageSectorCount);
}

void SegmentTable::store_block_checksums(const RecordSlot& slot,
                                         std::span<const std::uint32_t> checksums) {
  if (checksums.size() > kMaxWholeReadBlocks) {
    const std::uint32_t index = geometry_.get_segment_index(slot.page);
    std::vector<std::uint32_t>& stored = segments_[index].block_checksums;
    stored.resize(geometry_.segment_page_count);
    std::ranges::copy(checksums, &stored[slot.page - geometry_.get_first_page(index)]);
  }
}

RecordSlot SegmentTable::narrow_slot(const RecordSlot& slot, BlockRange range) const {
  if (slot.get_data_page_count() <= std::max(range.count, kMaxWholeReadBlocks)) {
    return slot;
  }
  const std::uint32_t index = geometry_.get_segment_index(slot.page);
  const std::span stored(segments_[index].block_checksums);
  if (stored.empty()) {
    return slot;
  }
  const auto checksums =
      stored.subspan(slot.page - geometry_.get_first_page(index), slot.block_count);
  if (compute_digest(checksums) != slot.digest) {  // I17.
    return slot;
  }
  const std::uint64_t offset = range.first - slot.first_block;
  RecordSlot part{.first_block = static_cast<std::uint32_t>(range.first),
                  .page = static_cast<std::uint32_t>(slot.page + offset),
                  .digest = compute_digest(checksums.subspan(offset, range.count)),
                  .key_id = slot.key_id};
  part.block_count = range.count & kBlockCountMask;
  return part;
}

void SegmentTable::set_target_limit(std::uint32_t segment_count) {
  if (segment_count == target_limit_) {
    return;
  }
  target_limit_ = segment_count;
  for (; limit_ < target_limit_; ++limit_) {
    Segment& segment = segments_[limit_];
    if (segment.state == SegmentState::kFree) {
      // The read cache may have used it.
      segment.fingerprints = std::vector<Fingerprint>();
      if (segment.hung_read_count == 0) {
        free_.insert(limit_);
      }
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
  return std::max({listed_end_, stamping_end_, is_limit_above_target() ? limit_ : 0});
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
  has_opened_segment_ = true;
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
  segment.block_checksums = std::vector<std::uint32_t>();
  offer_segment(index);
  limit_fingerprint_memory(index);
}

// The lowest free segment is used first.
void SegmentTable::limit_fingerprint_memory(std::uint32_t freed_index) {
  const std::uint64_t used_count = limit_ - free_.size();
  const std::uint64_t end = std::min<std::uint64_t>(limit_, 2 * used_count + spare_count_);
  if (freed_index < end) {
    remembered_end_ = std::max(remembered_end_, freed_index + 1);
  } else {
    segments_[freed_index].fingerprints = std::vector<Fingerprint>();
  }
  for (; remembered_end_ > end; --remembered_end_) {
    if (Segment& segment = segments_[remembered_end_ - 1]; segment.state == SegmentState::kFree) {
      segment.fingerprints = std::vector<Fingerprint>();
    }
  }
}

void SegmentTable::offer_segment(std::uint32_t index) {
  const Segment& segment = segments_[index];
  if (index < limit_ && segment.state == SegmentState::kFree && segment.hung_read_count == 0) {
    free_.insert(index);
    lower_limit();
  }
  notify_change();
}

void SegmentTable::remove_hung_read(std::uint32_t index) {
  --segments_[index].hung_read_count;
  offer_segment(index);
}

bool SegmentTable::release_hung_segment() {
  for (std::uint32_t index = 0; index < limit_; ++index) {
    if (segments_[index].state == SegmentState::kFree && free_.insert(index).second) {
      notify_change();
      return true;
    }
  }
  return false;
}

std::optional<std::uint32_t> SegmentTable::find_next_segment(bool has_known_contents) const {
  // They suffice for the next refill.
  std::size_t position = std::min(prepared_.size(), kRefillPreparedCount);
  for (auto index = free_.begin(); index != free_.end() && position < kMaxPreparedCount;
       ++index, ++position) {
    if (segments_[*index].fingerprints.empty() != has_known_contents) {
      return *index;
    }
  }
  return std::nullopt;
}

std::optional<std::uint32_t> SegmentTable::begin_stamping() {
  const std::optional<std::uint32_t> index = find_next_segment(/*has_known_contents=*/false);
  if (!index || is_listed(*index)) {
    return std::nullopt;
  }
  stamping_end_ = *index + 1;
  return index;
}

void SegmentTable::finish_stamping(Fingerprint fingerprint) {
  segments_[std::exchange(stamping_end_, 0) - 1].fingerprints.assign(
      geometry_.segment_page_count * kPageSectorCount, fingerprint);
  notify_change();
}

bool SegmentTable::needs_checkpoint() const {
  const std::optional<std::uint32_t> unknown = find_next_segment(/*has_known_contents=*/false);
  // The first segments become known one at a time, and are all prepared before the first append.
  const std::size_t refill_count =
      has_opened_segment_ ? kRefillPreparedCount : kMaxPreparedCount - 1;
  return (unknown && is_listed(*unknown)) ||
         (prepared_.size() <= refill_count && find_next_segment(/*has_known_contents=*/true)) ||
         (listed_end_ > limit_ && segments_[listed_end_ - 1].state == SegmentState::kFree);
}

void SegmentTable::begin_checkpoint(Checkpoint& checkpoint) {
  while (prepared_.size() < kMaxPreparedCount) {
    const std::optional<std::uint32_t> next = find_next_segment(/*has_known_contents=*/true);
    if (!next) {
      break;
    }
    const std::uint32_t index = *next;
    free_.erase(index);
    Segment& segment = segments_[index];
    segment.generation = ++last_generation_;
    segment.first_fingerprint = segment.fingerprints.front();
    segment.state = SegmentState::kPreparing;
    prepared_.push_back(index);
    listed_end_ = std::max(listed_end_, index + 1);
  }
  next_listed_end_ = find_allocated_end();
  checkpoint.last_generation = last_generation_;
  for (std::uint32_t index = 0; index < next_listed_end_; ++index) {
    if (Segment& segment = segments_[index]; segment.state != SegmentState::kFree) {
      segment.listing_number = durable_listing_number_ + 1;
      checkpoint.segments.push_back({index, segment.generation, segment.first_fingerprint});
    }
  }
}

void SegmentTable::finish_checkpoint() {
  for (const std::uint32_t index : prepared_) {
    segments_[index].state = SegmentState::kReady;
  }
  listed_end_ = next_listed_end_;
  ++durable_listing_number_;
  notify_change();
}

}  // namespace twinblk::log_internal
