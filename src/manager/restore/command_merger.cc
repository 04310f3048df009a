#include "manager/restore/command_merger.h"

#include <map>
#include <set>
#include <string>

#include "manager/placement/table_store.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

using RevocationEntry = proto::RevocationRecord::Entry;

bool has_later_command(const MergeInput& input, const PlanValues& values,
                       const std::string& update_key) {
  return read_update_revision(values, update_key) > read_update_revision(input.former, update_key);
}

// The table's records have no format_version.
template <typename Entry>
std::map<std::string, Entry> list_table_entries(const PlanValues& values, std::string_view prefix) {
  std::map<std::string, Entry> entries;
  for (auto entry = values.lower_bound(std::string(prefix));
       entry != values.end() && entry->first.starts_with(prefix); ++entry) {
    if (Entry parsed; parsed.ParseFromString(entry->second)) {
      entries.emplace(entry->first, std::move(parsed));
    }
  }
  return entries;
}

std::set<std::uint64_t> list_used_drive_ids(const PlanValues& values) {
  std::set<std::uint64_t> drive_ids;
  for (const auto& [key, group] :
       list_table_entries<proto::StripeGroup>(values, stripe::kGroupKeyPrefix)) {
    for (const proto::GroupMember& member : group.members()) {
      drive_ids.insert(member.drive_id());
    }
  }
  return drive_ids;
}

}  // namespace

void merge_revocations(const MergeInput& input, PlanValues& values) {
  const auto former = find_record<proto::RevocationRecord>(input.former, kRevocationsKey);
  if (!former) {
    return;
  }
  const auto current = find_record<proto::RevocationRecord>(values, kRevocationsKey)
                           .value_or(proto::RevocationRecord());
  const auto is_superseded = [&](const RevocationEntry& entry) {
    return has_later_command(input, values, make_revocation_update_key(entry.name()));
  };
  // The refusal has cleared each node's command_id.
  const auto read_node = [&](const RevocationEntry& entry) {
    return find_record<proto::NodeRecord>(values, make_node_key(entry.name()))
        .value_or(proto::NodeRecord());
  };
  proto::RevocationRecord merged;
  *merged.mutable_reinstated_names() = current.reinstated_names();
  // Release 4020294 writes no update key, but leaves precedes_refusal unset.
  for (const RevocationEntry& entry : current.entries()) {
    if (!input.has_marked_commands || is_superseded(entry) || !entry.precedes_refusal()) {
      *merged.add_entries() = entry;
    } else if (const proto::NodeRecord node = read_node(entry);
               node.command_id() != 0 && node.is_removed()) {
      add_revocation(merged, entry.name(), /*is_only_removed=*/true);
    }
  }
  const auto former_generation = find_record<proto::GenerationRecord>(input.former, kGenerationKey);
  const bool has_earlier_refusal = former_generation && former_generation->is_unverified();
  for (const RevocationEntry& entry : former->entries()) {
    const proto::NodeRecord node = read_node(entry);
    const bool was_undrained = node.command_id() != 0 && !node.is_draining();
    if (!is_superseded(entry) && !(entry.is_only_removed() && was_undrained)) {
      const int entry_count = merged.entries_size();
      add_revocation(merged, entry.name(), entry.is_only_removed());
      if (merged.entries_size() > entry_count) {
        merged.mutable_entries(entry_count)
            ->set_precedes_refusal(entry.precedes_refusal() || !has_earlier_refusal);
      }
    }
  }
  store_record(values, kRevocationsKey, std::move(merged));
}

// The controllers rebuild the table after each restore, which renews its digest and every copy.
void merge_drive_flags(const MergeInput& input, PlanValues& values) {
  if (!input.has_marked_commands || !values.contains(stripe::kTableHeaderKey)) {
    return;
  }
  auto drives = list_table_entries<proto::Drive>(values, stripe::kDriveKeyPrefix);
  const std::set<std::uint64_t> used_ids = list_used_drive_ids(values);
  for (const auto& [key, former] :
       list_table_entries<proto::Drive>(input.former, stripe::kDriveKeyPrefix)) {
    if (has_later_command(input, values, make_drive_update_key(former.id())) ||
        (!drives.contains(key) && !former.is_draining())) {
      continue;
    }
    const auto [entry, is_new] = drives.try_emplace(key, former);
    proto::Drive& drive = entry->second;
    if (is_new) {
      drive.set_version(1);
      drive.set_is_suspended(true);
    }
    drive.set_is_draining(former.is_draining());
    // Nothing waits for a removed drive, and this one may have received data since.
    drive.set_is_removed(former.is_removed() &&
                         (drive.is_removed() || !used_ids.contains(drive.id())));
    values[key] = drive.SerializeAsString();
  }
}

}  // namespace twinblk
