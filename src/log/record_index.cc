#include "log/record_index.h"

#include <algorithm>

namespace twinblk::log_internal {

const RecordIndex::Fragment* RecordIndex::find_fragment(const RecordKey& key) const {
  const auto volume = volumes_.find(key.volume_id);
  if (volume == volumes_.end()) {
    return nullptr;
  }
  const auto fragment = volume->second.fragments.find(key.epoch);
  return fragment == volume->second.fragments.end() ? nullptr : &fragment->second;
}

const RecordSlot* RecordIndex::find_slot(const RecordKey& key) const {
  const Fragment* fragment = find_fragment(key);
  if (fragment == nullptr || key.sequence > fragment->ranges.rbegin()->first) {
    return nullptr;
  }
  const auto slot = fragment->slots.find(key.sequence);
  return slot == fragment->slots.end() ? nullptr : &slot->second;
}

bool RecordIndex::is_damaged(const RecordKey& key) const {
  const Fragment* fragment = find_fragment(key);
  return fragment != nullptr && fragment->damaged.contains(key.sequence);
}

Sequence RecordIndex::get_trim_sequence(VolumeId volume_id) const {
  const auto volume = volumes_.find(volume_id);
  return volume == volumes_.end() ? Sequence{0} : volume->second.trim_sequence;
}

std::uint64_t RecordIndex::get_cost_bytes(VolumeId volume_id) const {
  const auto volume = volumes_.find(volume_id);
  return volume == volumes_.end() ? 0 : volume->second.cost_bytes;
}

std::vector<VolumeId> RecordIndex::list_volumes() const {
  std::vector<VolumeId> volume_ids;
  volume_ids.reserve(volumes_.size());
  for (const auto& [volume_id, volume] : volumes_) {
    volume_ids.push_back(volume_id);
  }
  return volume_ids;
}

std::vector<FragmentContents> RecordIndex::list_fragments(VolumeId volume_id) const {
  std::vector<FragmentContents> fragments;
  const auto volume = volumes_.find(volume_id);
  if (volume == volumes_.end()) {
    return fragments;
  }
  for (const auto& [epoch, fragment] : volume->second.fragments) {
    FragmentContents& contents = fragments.emplace_back();
    contents.epoch = epoch;
    for (const auto& [last, first] : fragment.ranges) {
      contents.ranges.push_back({first, last});
    }
    contents.damaged.assign(fragment.damaged.begin(), fragment.damaged.end());
  }
  return fragments;
}

std::vector<LogEntry> RecordIndex::list_records(const SegmentIdentity& segment) const {
  std::vector<LogEntry> entries;
  for (const auto& [volume_id, volume] : volumes_) {
    for (const auto& [epoch, fragment] : volume.fragments) {
      for (const auto& [sequence, slot] : fragment.slots) {
        if (slot.page >= segment.first_page && slot.page < segment.end_page) {
          entries.push_back({{volume_id, epoch, sequence}, slot});
        }
      }
    }
  }
  return entries;
}

void RecordIndex::add_to_ranges(Fragment& fragment, Sequence sequence) {
  Sequence first = sequence;
  auto next = fragment.ranges.lower_bound(sequence - 1);
  if (next != fragment.ranges.end() && next->first == sequence - 1) {
    first = next->second;
    next = fragment.ranges.erase(next);
  }
  if (next != fragment.ranges.end() && next->second == sequence + 1) {
    next->second = first;
  } else {
    fragment.ranges.emplace_hint(next, sequence, first);
  }
}

bool RecordIndex::insert_record(const LogEntry& entry) {
  const RecordKey& key = entry.key;
  if (key.sequence <= get_trim_sequence(key.volume_id)) {
    return true;
  }
  Volume& volume = volumes_[key.volume_id];
  Fragment& fragment = volume.fragments[key.epoch];
  const std::size_t slot_count = fragment.slots.size();
  fragment.slots.emplace_hint(fragment.slots.end(), key.sequence, entry.slot);
  if (fragment.slots.size() == slot_count) {
    return false;
  }
  add_to_ranges(fragment, key.sequence);
  if (entry.slot.type == EntryType::kLost) {
    fragment.damaged.insert(key.sequence);
  }
  add_cost(volume, entry.slot);
  return true;
}

void RecordIndex::replace_record(const LogEntry& entry) {
  Volume& volume = volumes_.at(entry.key.volume_id);
  Fragment& fragment = volume.fragments.at(entry.key.epoch);
  add_cost(volume, entry.slot);
  remove_cost(volume, std::exchange(fragment.slots.at(entry.key.sequence), entry.slot));
  if (entry.slot.type == EntryType::kLost) {
    fragment.damaged.insert(entry.key.sequence);
  } else {
    fragment.damaged.erase(entry.key.sequence);
  }
}

void RecordIndex::mark_damaged(const RecordKey& key) {
  volumes_.at(key.volume_id).fragments.at(key.epoch).damaged.insert(key.sequence);
}

void RecordIndex::add_cost(Volume& volume, const RecordSlot& slot) {
  const std::uint64_t cost_bytes = slot.get_header().get_cost_bytes();
  volume.cost_bytes += cost_bytes;
  total_cost_bytes_ += cost_bytes;
  segments_.add_live_record(slot);
}

void RecordIndex::remove_cost(Volume& volume, const RecordSlot& slot) {
  const std::uint64_t cost_bytes = slot.get_header().get_cost_bytes();
  volume.cost_bytes -= cost_bytes;
  total_cost_bytes_ -= cost_bytes;
  segments_.remove_live_record(slot);
}

void RecordIndex::erase_slots(Volume& volume, SlotMap& slots, SlotMap::iterator begin,
                              SlotMap::iterator end) {
  for (auto slot = begin; slot != end; ++slot) {
    remove_cost(volume, slot->second);
  }
  slots.erase(begin, end);
}

void RecordIndex::trim_volume(VolumeId volume_id, Sequence sequence) {
  if (sequence <= get_trim_sequence(volume_id)) {
    return;
  }
  Volume& volume = volumes_[volume_id];
  volume.trim_sequence = sequence;
  for (auto& [epoch, fragment] : volume.fragments) {
    erase_slots(volume, fragment.slots, fragment.slots.begin(),
                fragment.slots.upper_bound(sequence));
    fragment.damaged.erase(fragment.damaged.begin(), fragment.damaged.upper_bound(sequence));
    fragment.ranges.erase(fragment.ranges.begin(), fragment.ranges.upper_bound(sequence));
    if (!fragment.ranges.empty()) {
      fragment.ranges.begin()->second = fragment.slots.begin()->first;
    }
  }
  std::erase_if(volume.fragments, [](const auto& item) { return item.second.slots.empty(); });
}

void RecordIndex::discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept) {
  if (find_fragment({volume_id, epoch}) == nullptr) {
    return;
  }
  Volume& volume = volumes_.at(volume_id);
  Fragment& fragment = volume.fragments.at(epoch);
  erase_slots(volume, fragment.slots, fragment.slots.upper_bound(last_kept), fragment.slots.end());
  fragment.damaged.erase(fragment.damaged.upper_bound(last_kept), fragment.damaged.end());
  const auto range = fragment.ranges.upper_bound(last_kept);
  if (range != fragment.ranges.end()) {
    const Sequence first = range->second;
    fragment.ranges.erase(range, fragment.ranges.end());
    if (first <= last_kept) {
      fragment.ranges.emplace(last_kept, first);
    }
  }
  if (fragment.slots.empty()) {
    volume.fragments.erase(epoch);
  }
  if (volume.fragments.empty() && volume.trim_sequence == Sequence{0}) {
    volumes_.erase(volume_id);
  }
}

void RecordIndex::remove_volume(VolumeId volume_id) {
  const auto volume = volumes_.find(volume_id);
  if (volume == volumes_.end()) {
    return;
  }
  for (auto& [epoch, fragment] : volume->second.fragments) {
    erase_slots(volume->second, fragment.slots, fragment.slots.begin(), fragment.slots.end());
  }
  volumes_.erase(volume);
}

}  // namespace twinblk::log_internal
