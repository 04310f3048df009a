#pragma once

// Reads records from the keys and values of a restore's plan.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "manager/store/image_table.h"
#include "manager/store/records.h"

namespace twinblk {

using PlanValues = std::map<std::string, std::string>;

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

// The keys of the volumes and images, by id.
inline std::map<std::uint64_t, std::string> list_object_keys(const PlanValues& values) {
  std::map<std::uint64_t, std::string> keys;
  for (const auto& volume : list_records<proto::VolumeRecord>(values, kVolumeKeyPrefix)) {
    keys[volume.id()] = make_volume_key(volume.id());
  }
  for (const auto& record : list_records<proto::ImageRecord>(values, kImageKeyPrefix)) {
    keys[record.image().id()] = make_image_key(record.image().name());
  }
  return keys;
}

}  // namespace twinblk
