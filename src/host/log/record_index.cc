#include "host/log/record_index.h"

#include <algorithm>

namespace twinblk::log_internal {

RecordIndex::Volume* RecordIndex::find_volume(VolumeId volume_id) const {
  const auto volume = volumes_.find(volume_id);
  return volume == volumes_.end() ? nullptr : volume->second.get();
}

RecordIndex::Volume& RecordIndex::find_or_add_volume(VolumeId volume_id) {
  std::unique_ptr<Volume>& volume = volumes_[volume_id];
  if (!volume) {
    volume = std::make_unique<Volume>();
  }
  return *volume;
}

void RecordIndex::erase_if_unused(VolumeId volume_id) {
  if (const Volume& volume = *volumes_.at(volume_id); volume.is_empty() && !volume.is_pinned_) {
    volumes_.erase(volume_id);
  }
}

RecordIndex::Volume& RecordIndex::pin_volume(VolumeId volume_id) {
  Volume& volume = find_or_add_volume(volume_id);
  volume.is_pinned_ = true;
  return volume;
}

void RecordIndex::unpin_volume(VolumeId volume_id) {
  volumes_.at(volume_id)->is_pinned_ = false;
  erase_if_unused(volume_id);
}

const RecordSlot* RecordIndex::find_slot(const RecordKey& key) const {
  const Volume* volume = find_volume(key.volume_id);
  return volume == nullptr ? nullptr : volume->find_slot(key);
}

bool RecordIndex::is_damaged(const RecordKey& key) const {
  const Volume* volume = find_volume(key.volume_id);
  const Fragment* fragment = volume == nullptr ? nullptr : volume->find_fragment(key.epoch);
  return fragment != nullptr && fragment->damaged.contains(key.sequence);
}

Sequence RecordIndex::get_trim_sequence(VolumeId volume_id) const {
  const Volume* volume = find_volume(volume_id);
  return volume == nullptr ? Sequence{0} : volume->trim_sequence_;
}

RootVersion RecordIndex::get_anchor(VolumeId volume_id) const {
  const Volume* volume = find_volume(volume_id);
  return volume == nullptr ? RootVersion() : volume->anchor_;
}

void RecordIndex::raise_anchor(VolumeId volume_id, RootVersion anchor) {
  if (anchor != RootVersion()) {
    RootVersion& stored = find_or_add_volume(volume_id).anchor_;
    stored = merge_anchors(stored, anchor);
  }
}

std::uint64_t RecordIndex::get_cost_bytes(VolumeId volume_id) const {
  const Volume* volume = find_volume(volume_id);
  return volume == nullptr ? 0 : volume->cost_bytes_;
}

std::vector<VolumeId> RecordIndex::list_volumes() const {
  std::vector<VolumeId> volume_ids;
  volume_ids.reserve(volumes_.size());
  for (const auto& [volume_id, volume] : volumes_) {
    if (!volume->is_empty()) {
      volume_ids.push_back(volume_id);
    }
  }
  std::ranges::sort(volume_ids);
  return volume_ids;
}

std::vector<TrimPoint> RecordIndex::list_trim_points() const {
  std::vector<TrimPoint> trim_points;
  trim_points.reserve(volumes_.size());
  for (const auto& [volume_id, volume] : volumes_) {
    if (volume->has_trim_point()) {
      trim_points.push_back({volume_id, volume->trim_sequence_, volume->anchor_});
    }
  }
  return trim_points;
}

std::vector<FragmentContents> RecordIndex::list_fragments(VolumeId volume_id) const {
  std::vector<FragmentContents> fragments;
  const Volume* volume = find_volume(volume_id);
  if (volume == nullptr) {
    return fragments;
  }
  for (const auto& [epoch, fragment] : volume->fragments_) {
    FragmentContents& contents = fragments.emplace_back();
    contents.epoch = epoch;
    for (const auto& [last, first] : fragment.earlier_ranges) {
      contents.ranges.push_back({first, last});
    }
    contents.ranges.push_back(fragment.last_range);
    contents.damaged.assign(fragment.damaged.begin(), fragment.damaged.end());
  }
  return fragments;
}

std::vector<LogEntry> RecordIndex::list_records(const SegmentIdentity& segment) const {
  std::vector<LogEntry> entries;
  for (const VolumeId volume_id : list_volumes()) {
    for (const auto& item : find_volume(volume_id)->fragments_) {
      item.second.slots.visit_slots([&](Sequence sequence, const RecordSlot& slot) {
        if (slot.page >= segment.first_page && slot.page < segment.end_page) {
          entries.push_back({{volume_id, item.first, sequence}, slot});
        }
      });
    }
  }
  return entries;
}

std::optional<RecordKey> RecordIndex::find_commit_mark(VolumeId volume_id) const {
  const Volume* volume = find_volume(volume_id);
  return volume != nullptr && volume->has_commit_mark() ? std::optional(volume->commit_mark_)
                                                        : std::nullopt;
}

std::vector<RecordKey> RecordIndex::list_commit_marks() const {
  std::vector<RecordKey> marks;
  for (const auto& [volume_id, volume] : volumes_) {
    if (volume->has_commit_mark()) {
      marks.push_back(volume->commit_mark_);
    }
  }
  std::ranges::sort(marks, {}, &RecordKey::volume_id);
  return marks;
}

bool RecordIndex::raise_commit_mark(const RecordKey& mark) {
  if (mark.sequence <= get_trim_sequence(mark.volume_id)) {
    return false;
  }
  RecordKey& stored = find_or_add_volume(mark.volume_id).commit_mark_;
  if (std::pair(mark.epoch, mark.sequence) <= std::pair(stored.epoch, stored.sequence)) {
    return false;
  }
  stored = mark;
  return true;
}

void RecordIndex::add_to_ranges(Fragment& fragment, Sequence sequence) {
  SequenceRange& last_range = fragment.last_range;
  auto& ranges = fragment.earlier_ranges;
  if (sequence > last_range.last) {
    if (sequence != last_range.last + 1) {
      ranges.emplace(last_range.last, std::exchange(last_range.first, sequence));
    }
    last_range.last = sequence;
    return;
  }
  Sequence first = sequence;
  auto next = ranges.lower_bound(sequence - 1);
  if (next != ranges.end() && next->first == sequence - 1) {
    first = next->second;
    next = ranges.erase(next);
  }
  if (Sequence& next_first = next == ranges.end() ? last_range.first : next->second;
      next_first == sequence + 1) {
    next_first = first;
  } else {
    ranges.emplace_hint(next, sequence, first);
  }
}

bool RecordIndex::insert_record(const LogEntry& entry) {
  return entry.key.sequence == Sequence{0} ||
         insert_record(find_or_add_volume(entry.key.volume_id), entry);
}

bool RecordIndex::insert_record(Volume& volume, const LogEntry& entry) {
  const RecordKey& key = entry.key;
  if (key.sequence <= volume.trim_sequence_) {
    return true;
  }
  if (volume.find_slot(key) != nullptr) {
    return false;
  }
  if (volume.recent_fragment_ == nullptr || volume.recent_fragment_->epoch != key.epoch) {
    const auto [item, is_new] = volume.fragments_.try_emplace(key.epoch);
    if (is_new) {
      item->second.epoch = key.epoch;
      item->second.last_range = {key.sequence, key.sequence - 1};
    }
    volume.recent_fragment_ = &item->second;
  }
  Fragment& fragment = *volume.recent_fragment_;
  fragment.slots.set_slot(key.sequence, entry.slot);
  add_to_ranges(fragment, key.sequence);
  if (entry.slot.is_damaged()) {
    fragment.damaged.insert(key.sequence);
  }
  add_cost(volume, entry.slot);
  return true;
}

void RecordIndex::replace_record(const LogEntry& entry) {
  Volume& volume = *volumes_.at(entry.key.volume_id);
  Fragment& fragment = volume.fragments_.at(entry.key.epoch);
  const RecordSlot* previous = fragment.slots.find_slot(entry.key.sequence);
  CHECK(previous != nullptr);
  add_cost(volume, entry.slot);
  remove_cost(volume, *previous);
  fragment.slots.set_slot(entry.key.sequence, entry.slot);
  if (entry.slot.is_damaged()) {
    fragment.damaged.insert(entry.key.sequence);
  } else {
    fragment.damaged.erase(entry.key.sequence);
  }
}

void RecordIndex::mark_damaged(const RecordKey& key) {
  volumes_.at(key.volume_id)->fragments_.at(key.epoch).damaged.insert(key.sequence);
}

void RecordIndex::mark_intact(const RecordKey& key) {
  volumes_.at(key.volume_id)->fragments_.at(key.epoch).damaged.erase(key.sequence);
}

void RecordIndex::add_cost(Volume& volume, const RecordSlot& slot) {
  const std::uint64_t cost_bytes = slot.get_header().get_cost_bytes();
  volume.cost_bytes_ += cost_bytes;
  total_cost_bytes_ += cost_bytes;
  segments_.add_live_record(slot);
}

void RecordIndex::remove_cost(Volume& volume, const RecordSlot& slot) {
  const std::uint64_t cost_bytes = slot.get_header().get_cost_bytes();
  volume.cost_bytes_ -= cost_bytes;
  total_cost_bytes_ -= cost_bytes;
  segments_.remove_live_record(slot);
}

void RecordIndex::erase_slots(Volume& volume, Fragment& fragment, SequenceRange range) {
  fragment.slots.erase_slots(range, [&](const RecordSlot& slot) { remove_cost(volume, slot); });
  fragment.damaged.erase(fragment.damaged.lower_bound(range.first),
                         fragment.damaged.upper_bound(range.last));
}

void RecordIndex::erase_empty_fragments(Volume& volume) {
  const auto is_empty = [](const auto& item) { return item.second.slots.is_empty(); };
  if (std::erase_if(volume.fragments_, is_empty) > 0) {
    volume.recent_fragment_ = nullptr;
  }
}

Sequence RecordIndex::limit_trim(VolumeId volume_id, Sequence sequence,
                                 std::uint64_t record_count) const {
  if (const Volume* volume = find_volume(volume_id)) {
    const std::size_t chunk_count = divide_rounding_up(record_count, SlotMap::kChunkSlotCount);
    for (const auto& [epoch, fragment] : volume->fragments_) {
      sequence =
          std::min(sequence, fragment.slots.find_chunk_boundary(chunk_count).value_or(sequence));
    }
  }
  return sequence;
}

void RecordIndex::trim_volume(VolumeId volume_id, Sequence sequence) {
  if (sequence <= get_trim_sequence(volume_id)) {
    return;
  }
  Volume& volume = find_or_add_volume(volume_id);
  volume.trim_sequence_ = sequence;
  for (auto& [epoch, fragment] : volume.fragments_) {
    erase_slots(volume, fragment, {Sequence{0}, sequence});
    auto& ranges = fragment.earlier_ranges;
    ranges.erase(ranges.begin(), ranges.upper_bound(sequence));
    Sequence& first = ranges.empty() ? fragment.last_range.first : ranges.begin()->second;
    first = std::max(first, sequence + 1);
  }
  erase_empty_fragments(volume);
}

void RecordIndex::discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept) {
  Volume* volume = find_volume(volume_id);
  if (volume == nullptr || !volume->fragments_.contains(epoch)) {
    return;
  }
  Fragment& fragment = volume->fragments_.at(epoch);
  SequenceRange& last_range = fragment.last_range;
  if (last_kept >= last_range.last) {
    return;
  }
  erase_slots(*volume, fragment, {last_kept + 1, last_range.last});
  auto& ranges = fragment.earlier_ranges;
  while (last_range.first > last_kept && !ranges.empty()) {
    const auto previous = std::prev(ranges.end());
    last_range = {previous->second, previous->first};
    ranges.erase(previous);
  }
  last_range.last = std::min(last_range.last, last_kept);
  erase_empty_fragments(*volume);
  erase_if_unused(volume_id);
}

void RecordIndex::remove_volume(VolumeId volume_id) {
  Volume* volume = find_volume(volume_id);
  if (volume == nullptr) {
    return;
  }
  for (auto& [epoch, fragment] : volume->fragments_) {
    erase_slots(*volume, fragment, {Sequence{0}, fragment.last_range.last});
  }
  erase_empty_fragments(*volume);
  volume->trim_sequence_ = Sequence{0};
  volume->anchor_ = {};
  volume->commit_mark_ = {};
  erase_if_unused(volume_id);
}

}  // namespace twinblk::log_internal
