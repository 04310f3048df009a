#pragma once

// Reads and changes records in the keys and values of a restore's plan.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "manager/store/image_table.h"
#include "manager/store/records.h"

namespace twinblk {

using PlanValues = std::map<std::string, std::string>;

// Precedes each key of the verified records from before a restore that refused every volume.
inline constexpr std::string_view kFormerKeyPrefix = "refusal/former/";

// An unreadable record stays as it is, and `twinblk status` reports it.
template <typename Record>
std::optional<Record> find_record(const PlanValues& values, const std::string& key) {
  const auto entry = values.find(key);
  if (entry == values.end()) {
    return std::nullopt;
  }
  Result<Record> record = parse_record<Record>({key, entry->second});
  return record.is_ok() ? std::optional(*std::move(record)) : std::nullopt;
}

template <typename Record>
std::vector<Record> list_records(const PlanValues& values, std::string_view prefix) {
  std::vector<Record> records;
  for (auto entry = values.lower_bound(std::string(prefix));
       entry != values.end() && entry->first.starts_with(prefix); ++entry) {
    if (std::optional<Record> record = find_record<Record>(values, entry->first)) {
      records.push_back(*std::move(record));
    }
  }
  return records;
}

template <typename Record>
void store_record(PlanValues& values, const std::string& key, Record record) {
  set_stored_fields(record);
  values[key] = record.SerializeAsString();
}

// The keys of the volumes and images, by id. A converted image has the id of its hidden volume.
std::multimap<std::uint64_t, std::string> list_object_keys(const PlanValues& values);
// Erases the volume's name, unless that denotes another volume.
void erase_name(PlanValues& values, const proto::VolumeRecord& volume);
// Erases an image, or a volume and its name.
void erase_object(PlanValues& values, const std::string& key);
// The same for an object whose deletion is known. A volume gets its pending tombstone, or stays
// hidden if it may have references (B10). `generation` is that of the plan.
void replay_deletion(PlanValues& values, const std::string& key, std::uint64_t generation);

// Zero if `key` is absent; see make_update_key() and make_deleted_name_key().
Revision read_update_revision(const PlanValues& values, const std::string& key);

// These add and remove the keys of `nested`, each with `prefix`.
void store_nested_values(PlanValues& values, std::string_view prefix, const PlanValues& nested);
PlanValues take_nested_values(PlanValues& values, std::string_view prefix);

void end_exports(proto::VolumeRecord& volume);
// Makes the volume unverified, or replaces the cause if it already is. A hidden volume needs no
// proof, since it has no log and its root lists its references.
void refuse_volume(proto::VolumeRecord& volume, std::string_view cause);

// For an object whose name another one has taken.
std::string make_substitute_name(std::string_view name, std::uint64_t suffix);

}  // namespace twinblk
