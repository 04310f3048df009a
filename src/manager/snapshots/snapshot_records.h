#pragma once

// The names, keys and lookup of snapshots; see docs/reference/formats/snapshots.md.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "manager/operation.h"
#include "proto/snapshot_records.pb.h"

namespace twinblk {

// Unfinished attempts, and the snapshots that a root may still have after their deletion.
inline constexpr std::string_view kSnapshotRemovalKeyPrefix = "snapshot_removals/";
inline constexpr std::string_view kSnapshotExportKeyPrefix = "snapshot_exports/";
inline constexpr std::string_view kEndedExportKeyPrefix = "snapshot_export_removals/";
inline constexpr std::string_view kScheduleKeyPrefix = "snapshot_schedules/";
inline constexpr std::string_view kRemovalFenceKeyPrefix = "removal-fences/";

struct SnapshotName {
  std::string volume;
  std::string snapshot;
};

// Parses VOLUME@SNAPSHOT.
Result<SnapshotName> parse_snapshot_name(std::string_view name);
std::string make_snapshot_key(std::uint64_t volume_id, std::string_view snapshot_name);
std::string make_snapshot_removal_key(const proto::SnapshotRecord& snapshot);
// `name` is VOLUME@SNAPSHOT. An empty one gives the prefix of the host's exports.
std::string make_snapshot_export_key(std::string_view host, std::string_view name);

// The readable records with `prefix`, as of the manager's watch.
template <typename Record>
std::vector<Record> list_cached_records(const ManagerContext& context, std::string_view prefix) {
  std::vector<Record> records;
  for (const KeyValue& entry : context.store.get_replica().list_entries(std::string(prefix))) {
    if (Result<Record> record = parse_record<Record>(entry); record.is_ok()) {
      records.push_back(*std::move(record));
    }
  }
  return records;
}

// A linearizable read of a READY snapshot. Fails with kNotFound. `name` is VOLUME@SNAPSHOT.
//
// The root may still lack the snapshot: call change_root() with its sequence as
// min_destaged_sequence. A transaction that needs it to exist compares its key's revision.
Future<Result<proto::SnapshotRecord>> find_snapshot(ManagerContext& context, std::string name);

// The same for the value of --since: SNAPSHOT or VOLUME@SNAPSHOT, of the volume of `snapshot`.
Future<Result<proto::SnapshotRecord>> find_base_snapshot(ManagerContext& context,
                                                         std::string volume_name,
                                                         proto::SnapshotRecord snapshot,
                                                         std::string since);
Status make_unknown_volume_error(std::string_view volume_name);
bool is_volume_deleted_or_hidden(const MetadataCache& cache, std::uint64_t volume_id);

// Deletes `key` on the condition that it still has `revision`.
void add_conditional_deletion(Transaction& transaction, const std::string& key, Revision revision);

// Returns once the root has the snapshot, which may take the destage of a backlog.
Future<Status> wait_until_destaged(Operation& operation, proto::SnapshotRecord snapshot);

// Sets the ids of the snapshot and the export that `request` names. The cache is synchronized.
void bind_snapshot(const MetadataCache& cache, const admin::v1::BindCommandRequest& request,
                   admin::v1::CommandBinding& binding);

// Fails if a restore has not verified the volume's records, which include its snapshots.
Status require_verified_snapshots(const proto::VolumeRecord& volume);

// Makes the late calls of a command fail, because what it created is being deleted.
void record_undone_command(proto::VolumeRecord& volume, std::uint64_t command_id);
// Fails if `operation` is such a call, or was bound before `volume` was created.
Status validate_creating_command(const Operation& operation, const proto::VolumeRecord& volume);

// Makes every command fail that was bound earlier and would create the snapshot or export `key`.
// The transaction also writes the volume's record.
void add_removal_fence(const std::string& key, Transaction& transaction);
// Fails if one of `keys` may have been removed, or `volume` has received its name, since the
// command was bound. The result holds for a transaction that compares the revision of `volume`.
Future<Status> check_removal_fences(Operation& operation, proto::VolumeRecord volume,
                                    std::vector<std::string> keys);

}  // namespace twinblk
