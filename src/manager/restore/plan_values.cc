#include "manager/restore/plan_values.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "manager/volumes/volume_deletion.h"
#include "metadata/generation.h"

namespace twinblk {

std::multimap<std::uint64_t, std::string> list_object_keys(const PlanValues& values) {
  std::multimap<std::uint64_t, std::string> keys;
  for (const auto& volume : list_records<proto::VolumeRecord>(values, kVolumeKeyPrefix)) {
    keys.emplace(volume.id(), make_volume_key(volume.id()));
  }
  for (const auto& record : list_records<proto::ImageRecord>(values, kImageKeyPrefix)) {
    keys.emplace(record.image().id(), make_image_key(record.image().name()));
  }
  return keys;
}

void erase_name(PlanValues& values, const proto::VolumeRecord& volume) {
  const std::string key = make_name_key(volume.name());
  const auto name = find_record<proto::NameRecord>(values, key);
  if (name ? name->volume_id() == volume.id() : !is_hidden(volume)) {
    values.erase(key);
  }
}

void erase_object(PlanValues& values, const std::string& key) {
  if (key.starts_with(kImageKeyPrefix)) {
    values.erase(key);
  } else if (const auto volume = find_record<proto::VolumeRecord>(values, key)) {
    erase_name(values, *volume);
    values.erase(key);
  }
}

void replay_deletion(PlanValues& values, const std::string& key, std::uint64_t generation) {
  std::optional<proto::VolumeRecord> volume;
  if (key.starts_with(kVolumeKeyPrefix)) {
    volume = find_record<proto::VolumeRecord>(values, key);
  }
  erase_object(values, key);
  Transaction deletion;
  if (volume) {
    end_exports(*volume);
    add_volume_deletion(*std::move(volume), generation, deletion);
  }
  for (const Transaction::Mutation& mutation : deletion.mutations) {
    if (mutation.value) {
      values[mutation.key] = *mutation.value;
    }
  }
}

Revision read_update_revision(const PlanValues& values, const std::string& key) {
  const auto entry = values.find(key);
  Revision revision = 0;
  return entry != values.end() && absl::SimpleAtoi(entry->second, &revision) ? revision : 0;
}

void store_nested_values(PlanValues& values, std::string_view prefix, const PlanValues& nested) {
  for (const auto& [key, value] : nested) {
    values[fmt::format("{}{}", prefix, key)] = value;
  }
}

PlanValues take_nested_values(PlanValues& values, std::string_view prefix) {
  PlanValues nested;
  auto entry = values.lower_bound(std::string(prefix));
  while (entry != values.end() && entry->first.starts_with(prefix)) {
    nested.emplace(entry->first.substr(prefix.size()), std::move(entry->second));
    entry = values.erase(entry);
  }
  return nested;
}

std::string make_substitute_name(std::string_view name, std::uint64_t suffix) {
  return fmt::format("{:.44}-{}", name, suffix);
}

void end_exports(proto::VolumeRecord& volume) {
  const std::uint64_t generation = volume.attachment().generation();
  volume.clear_attachment();
  volume.clear_migration();
  volume.mutable_attachment()->set_generation(generation + 1);
}

// With epoch zero, the record shows no log record to be obsolete, so the hosts keep them all.
void refuse_volume(proto::VolumeRecord& volume, std::string_view cause) {
  if (is_hidden(volume)) {
    return;
  }
  if (!is_unverified(volume)) {
    volume.set_epoch(0);
    volume.clear_fragments();
    volume.clear_lease();
    end_exports(volume);
  }
  volume.set_refusal(fmt::format(
      "the restore of the metadata cannot prove that the record of volume {0} is current: {1}. "
      "`twinblk volume salvage {0}` copies what the backend holds into a new volume",
      volume.name(), cause));
}

}  // namespace twinblk
