#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "metadata/coalesced_read.h"
#include "metadata/metadata_store.h"
#include "metadata/placement/group_table.h"

namespace twinblk::stripe {

// The etcd keys; see docs/reference/formats/stripe-groups.md. The replicated backend uses the
// version key too, so only one backend can create its placement in a cluster.
inline constexpr const char* kTableKeyPrefix = "placement/";
inline constexpr const char* kTableVersionKey = "placement/version";
inline constexpr const char* kTableHeaderKey = "placement/header";
inline constexpr std::string_view kDriveKeyPrefix = "placement/drives/";
inline constexpr std::string_view kGroupKeyPrefix = "placement/groups/";

struct DriveChange {
  proto::Drive drive;
  // If the drive's location is new: the record of its node must still be current (I25).
  std::optional<Revision> node_revision;
};

// Any prefix of the changes, in the order of the fields, leaves a valid table.
struct TableChanges {
  std::vector<DriveChange> drives;
  // What members store and the table lacks. These keep their versions.
  std::vector<proto::StripeGroup> recovered_groups;
  std::vector<proto::StripeGroup> groups;
  std::vector<DriveId> deleted_drive_ids;
  std::optional<proto::Drive> deleted_drive_flags;  // New flags of a drive that has no entry.
  ErasureCode usual_code = kReplicatedCode;
  // If it is not zero, the table's version jumps to it, and every copy reads the whole table.
  std::uint64_t rebuild_version = 0;
  std::vector<Transaction::Comparison> comparisons;  // At most one, for the first transaction.

  std::size_t count_entries() const {
    return drives.size() + recovered_groups.size() + groups.size() + deleted_drive_ids.size();
  }
};

// A manager's copy of the table in etcd. It reads only the keys that changed.
class TableStore {
 public:
  explicit TableStore(MetadataStore& store) : store_(store) {}

  // Afterward the table is at least as new as every change that was committed before the call.
  // Fails with kFailedPrecondition if etcd holds the placement of the replicated backend.
  Future<Status> read_current_table() { return read_.request_read(); }

  // Commits the changes in as many transactions as they need, and sets the entries' versions. Fails
  // with kConflict unless the table is still at `revision`. After an error any prefix may be
  // stored.
  Future<Status> commit_changes(TableChanges changes, Revision revision);

  // References into it are valid until the next suspension.
  const GroupTable& get_table() const { return table_; }
  // Fails if the latest read did, or if the table may lack a change below its version. A copy that
  // was updated from such a table would never receive that change.
  Status check_completeness() const;
  // Of the version key.
  Revision get_revision() const { return revision_; }
  // Fails with kConflict unless the table is that of `revision`.
  Status check_revision(Revision revision) const;
  // The lowest version that the table may have. A restore raises it above the table's.
  std::uint64_t get_min_version() const { return min_version_; }

 private:
  Future<Status> read_and_record_status();
  Future<Status> read_changes();
  Future<Status> follow_changes(Revision revision);
  Future<Status> read_snapshot();
  Status apply_entries(const std::vector<KeyValue>& entries, GroupTable& table);

  MetadataStore& store_;
  GroupTable table_;
  Revision revision_ = 0;
  Revision watch_revision_ = 0;
  std::uint64_t min_version_ = 0;
  bool needs_snapshot_ = true;
  Status read_status_{ErrorCode::kUnavailable, "it is not loaded yet"};
  CoalescedRead read_{[this] { return read_and_record_status(); }};
};

}  // namespace twinblk::stripe
