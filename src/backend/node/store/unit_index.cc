#include "backend/node/store/unit_index.h"

namespace twinblk::stripe {

Status validate_descriptor(const UnitDescriptor& unit) {
  // The default id precedes every unit, so that a listing can start above it.
  if (unit.stripe_id == StripeId() || unit.unit_index > kMaxUnitIndex ||
      unit.unit_page_count == 0 || unit.unit_page_count > unit.stripe_page_count ||
      unit.stripe_page_count > kMaxStripePageCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stripe_id={} unit_index={} unit_page_count={} stripe_page_count={} is not a "
                      "valid unit",
                      unit.stripe_id, unit.unit_index, unit.unit_page_count,
                      unit.stripe_page_count);
  }
  return {};
}

StoredUnit UnitIndex::decode_entry(const WriterKey& writer, std::uint64_t counter,
                                   Entry entry) const {
  const auto& [volume_id, epoch, writer_id] = writer;
  StoredUnit unit{{.stripe_id = {volume_id, epoch, writer_id, counter},
                   .group_id = groups_[entry.group_slot].id,
                   .unit_index = static_cast<std::uint32_t>(entry.unit_index),
                   .stripe_page_count = static_cast<std::uint32_t>(entry.stripe_page_count),
                   .unit_page_count = static_cast<std::uint32_t>(entry.unit_page_count),
                   .is_damaged = entry.is_damaged != 0},
                  static_cast<std::uint32_t>(entry.digest)};
  if (entry.is_fragmented != 0) {
    unit.extents = fragmented_units_.at(unit.descriptor.stripe_id);
  } else {
    unit.extents.push_back({entry.first_page, entry.unit_page_count});
  }
  return unit;
}

void UnitIndex::update_totals(const StoredUnit& unit, GroupSummary& summary, bool is_added) {
  const auto update = [is_added](std::uint64_t& total, std::uint64_t value) {
    total = is_added ? total + value : total - value;
  };
  const UnitDescriptor& descriptor = unit.descriptor;
  update(unit_count_, 1);
  update(extent_count_, unit.extents.size());
  update(page_count_, descriptor.unit_page_count);
  update(summary.unit_count, 1);
  update(summary.stored_bytes, descriptor.unit_page_count * kBlockSize);
  if (descriptor.is_damaged) {
    update(summary.damaged_unit_count, 1);
  } else {
    update(summary.digest, hash_stripe_id(descriptor.stripe_id));
    update(summary.intact_unit_counts[descriptor.unit_index], 1);
  }
}

std::optional<StoredUnit> UnitIndex::find_unit(const StripeId& stripe_id) const {
  const auto position = writer_positions_.find(get_writer_key(stripe_id));
  if (position == writer_positions_.end()) {
    return std::nullopt;
  }
  const auto writer = position->second;
  const auto entry = writer->second.find(stripe_id.counter);
  if (entry == writer->second.end()) {
    return std::nullopt;
  }
  return decode_entry(writer->first, entry->first, entry->second);
}

StripeId UnitIndex::get_last_of_writer(StripeId stripe_id) const {
  stripe_id.counter = writer_positions_.at(get_writer_key(stripe_id))->second.rbegin()->first;
  return stripe_id;
}

std::uint32_t UnitIndex::find_or_add_group(GroupId group_id) {
  const auto [slot, is_new] = group_slots_.try_emplace(group_id);
  if (is_new) {
    if (free_group_slots_.empty()) {
      free_group_slots_.push_back(static_cast<std::uint32_t>(groups_.size()));
      groups_.emplace_back();
    }
    slot->second = free_group_slots_.back();
    free_group_slots_.pop_back();
    groups_[slot->second].id = group_id;
    groups_[slot->second].summary = &summaries_[group_id];
  }
  return slot->second;
}

void UnitIndex::remove_from_group(std::uint32_t slot, Member member) {
  Group& group = groups_[slot];
  group.members.erase(member);
  if (group.summary->unit_count == 0) {
    group_slots_.erase(group.id);
    summaries_.erase(group.id);
    free_group_slots_.push_back(slot);
  }
}

std::optional<StoredUnit> UnitIndex::insert_unit(const StoredUnit& unit) {
  const UnitDescriptor& descriptor = unit.descriptor;
  const StripeId& id = descriptor.stripe_id;
  const auto [position, is_new_writer] = writer_positions_.try_emplace(get_writer_key(id));
  if (is_new_writer) {
    position->second = writers_.try_emplace(writers_.end(), get_writer_key(id));
  }
  auto& [writer, entries] = *position->second;
  if (!entries.empty() && entries.rbegin()->first >= id.counter) {
    if (const auto entry = entries.find(id.counter); entry != entries.end()) {
      std::optional<StoredUnit> replaced = decode_entry(writer, id.counter, entry->second);
      if (*replaced != unit) {
        erase_unit(id);
        insert_unit(unit);
      }
      return replaced;
    }
  }
  const std::uint32_t slot = find_or_add_group(descriptor.group_id);
  const bool is_fragmented = unit.extents.size() > 1;
  entries.try_emplace(entries.end(), id.counter,
                      Entry{.first_page = unit.extents.front().first & (kMaxDrivePageCount - 1),
                            .group_slot = slot & 0xffffffU,
                            .digest = unit.digest,
                            .unit_page_count = descriptor.unit_page_count & 0x7ffU,
                            .stripe_page_count = descriptor.stripe_page_count & 0x7ffU,
                            .unit_index = descriptor.unit_index & kMaxUnitIndex,
                            .is_damaged = descriptor.is_damaged,
                            .is_fragmented = is_fragmented});
  if (is_fragmented) {
    fragmented_units_[id] = unit.extents;
  }
  Group& group = groups_[slot];
  if (are_groups_indexed_) {
    group.members.insert({&writer, id.counter});
  }
  update_totals(unit, *group.summary, /*is_added=*/true);
  return std::nullopt;
}

std::optional<StoredUnit> UnitIndex::erase_unit(const StripeId& stripe_id) {
  std::optional<StoredUnit> unit = find_unit(stripe_id);
  if (!unit) {
    return unit;
  }
  const auto writer = writer_positions_.at(get_writer_key(stripe_id));
  const std::uint32_t slot = group_slots_.at(unit->descriptor.group_id);
  update_totals(*unit, *groups_[slot].summary, /*is_added=*/false);
  remove_from_group(slot, {&writer->first, stripe_id.counter});
  fragmented_units_.erase(stripe_id);
  writer->second.erase(stripe_id.counter);
  if (writer->second.empty()) {
    writer_positions_.erase(writer->first);
    writers_.erase(writer);
  }
  return unit;
}

void UnitIndex::index_groups() {
  are_groups_indexed_ = true;
  for (const auto& [writer, entries] : writers_) {
    for (const auto& [counter, entry] : entries) {
      absl::btree_set<Member>& members = groups_[entry.group_slot].members;
      members.insert(members.end(), {&writer, counter});
    }
  }
}

void UnitIndex::visit_units(const StripeId& after, Visitor visitor) const {
  const WriterKey first_key = get_writer_key(after);
  for (auto writer = writers_.lower_bound(first_key); writer != writers_.end(); ++writer) {
    const auto& [key, entries] = *writer;
    for (auto entry = key == first_key ? entries.upper_bound(after.counter) : entries.begin();
         entry != entries.end(); ++entry) {
      if (!visitor(decode_entry(key, entry->first, entry->second))) {
        return;
      }
    }
  }
}

void UnitIndex::visit_group_units(GroupId group_id, const StripeId& after, Visitor visitor) const {
  const auto slot = group_slots_.find(group_id);
  if (slot == group_slots_.end()) {
    return;
  }
  const WriterKey first_key = get_writer_key(after);
  const absl::btree_set<Member>& members = groups_[slot->second].members;
  for (auto member = members.upper_bound({&first_key, after.counter}); member != members.end();
       ++member) {
    const Entry entry = writer_positions_.at(*member->writer)->second.at(member->counter);
    if (!visitor(decode_entry(*member->writer, member->counter, entry))) {
      return;
    }
  }
}

}  // namespace twinblk::stripe
