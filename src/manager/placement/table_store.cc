#include "manager/placement/table_store.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "backend/conversion/freeze_record.h"
#include "base/probe.h"
#include "manager/placement/deleted_drives.h"
#include "metadata/generation.h"
#include "metadata/record_keys.h"

namespace twinblk::stripe {
namespace {

// A Transaction has at most 100 mutations and comparisons, and a few of them are not for entries.
constexpr std::size_t kMaxTransactionEntryCount = 90;
constexpr int kMaxWatchCount = 64;

std::string make_entry_key(std::string_view prefix, std::uint64_t id) {
  return fmt::format("{}{:016x}", prefix, id);
}

template <typename Entry>
Status parse_entry(const KeyValue& key_value, std::string_view prefix, Entry& entry) {
  if (!entry.ParseFromString(*key_value.value) ||
      key_value.key != make_entry_key(prefix, entry.id())) {
    return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", key_value.key);
  }
  return {};
}

// Divides changes into transactions, each of which has the next table version.
class TransactionBuilder {
 public:
  TransactionBuilder(const GroupTable& table, const TableChanges& changes)
      : table_(table), header_(table.get_header()) {
    header_.set_format_version(kGroupTableFormatVersion);
    header_.set_version(std::max(header_.version() + 1, changes.rebuild_version));
    header_.set_digest(table.get_digest());
    header_.set_usual_data_count(changes.usual_code.data_count);
    header_.set_usual_parity_count(changes.usual_code.parity_count);
    if (changes.rebuild_version != 0) {
      header_.set_rebuild_version(header_.version());
    }
    if (changes.deleted_drive_flags) {
      record_deleted_drive(header_, *changes.deleted_drive_flags);
    }
    transaction_.comparisons = changes.comparisons;
  }

  void store_drive(DriveChange change) {
    reserve_entry();
    proto::Drive& drive = change.drive;
    if (const std::string key = make_node_key(drive.node_name());
        change.node_revision &&
        std::ranges::count(transaction_.comparisons, key, &Transaction::Comparison::key) == 0) {
      transaction_.comparisons.push_back({key, *change.node_revision});
    }
    drive.set_version(header_.version());
    store_entry(kDriveKeyPrefix, drive, table_.find_drive(DriveId{drive.id()}));
  }

  void store_group(proto::StripeGroup group, bool is_recovered) {
    reserve_entry();
    if (is_recovered) {
      header_.set_rebuild_version(header_.version());
    } else {
      group.set_version(header_.version());
    }
    store_entry(kGroupKeyPrefix, group, table_.find_group(GroupId{group.id()}));
  }

  void delete_drive(DriveId drive_id) {
    reserve_entry();
    header_.set_removal_version(header_.version());
    record_deleted_drive(header_, *table_.find_drive(drive_id));
    header_.set_digest(header_.digest() - compute_entry_hash(*table_.find_drive(drive_id)));
    transaction_.mutations.push_back(
        {make_entry_key(kDriveKeyPrefix, to_integer(drive_id)), std::nullopt});
  }

  std::vector<Transaction> take_transactions() {
    finish_transaction();
    return std::move(transactions_);
  }

 private:
  template <typename Entry>
  void store_entry(std::string_view prefix, const Entry& entry, const Entry* previous) {
    header_.set_digest(header_.digest() + compute_entry_hash(entry) -
                       (previous != nullptr ? compute_entry_hash(*previous) : 0));
    transaction_.mutations.push_back(
        {make_entry_key(prefix, entry.id()), entry.SerializeAsString()});
  }

  void reserve_entry() {
    if (transaction_.mutations.size() == kMaxTransactionEntryCount) {
      finish_transaction();
    }
  }

  void finish_transaction() {
    transaction_.mutations.push_back({kTableHeaderKey, header_.SerializeAsString()});
    transaction_.mutations.push_back({kTableVersionKey, std::to_string(header_.version())});
    transactions_.push_back(std::exchange(transaction_, {}));
    header_.set_version(header_.version() + 1);
  }

  const GroupTable& table_;
  proto::GroupTableHeader header_;
  Transaction transaction_;
  std::vector<Transaction> transactions_;
};

std::vector<Transaction> build_transactions(const GroupTable& table, TableChanges changes) {
  TransactionBuilder builder(table, changes);
  for (DriveChange& change : changes.drives) {
    builder.store_drive(std::move(change));
  }
  for (proto::StripeGroup& group : changes.recovered_groups) {
    builder.store_group(std::move(group), /*is_recovered=*/true);
  }
  for (proto::StripeGroup& group : changes.groups) {
    builder.store_group(std::move(group), /*is_recovered=*/false);
  }
  for (const DriveId drive_id : changes.deleted_drive_ids) {
    builder.delete_drive(drive_id);
  }
  return builder.take_transactions();
}

}  // namespace

Status TableStore::check_completeness() const {
  RETURN_IF_ERROR(read_status_);
  return needs_snapshot_ ? Status(ErrorCode::kUnavailable, "it is being loaded") : Status();
}

Status TableStore::check_revision(Revision revision) const {
  if (revision != revision_ || needs_snapshot_) {
    return make_error(ErrorCode::kConflict, "the group table has changed since revision={}",
                      revision);
  }
  return {};
}

Future<Status> TableStore::commit_changes(TableChanges changes, Revision revision) {
  CO_RETURN_IF_ERROR(check_revision(revision));
  if (min_version_ > table_.get_version() && changes.rebuild_version <= min_version_) {
    co_return make_error(ErrorCode::kConflict, "the restored group table is not rebuilt yet");
  }
  for (const proto::StripeGroup& group : changes.groups) {
    proto::StripeGroup versioned_group = group;
    versioned_group.set_version(1);
    CO_RETURN_IF_ERROR(validate_group(versioned_group));
  }
  std::vector<Transaction> transactions = build_transactions(table_, std::move(changes));
  for (Transaction& transaction : transactions) {
    transaction.comparisons.push_back({kTableVersionKey, revision});
    const Result<Revision> next_revision = co_await store_.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(next_revision);
    revision = *next_revision;
  }
  co_return co_await read_current_table();
}

Future<Status> TableStore::read_and_record_status() {
  read_status_ = co_await read_changes();
  co_return read_status_;
}

Future<Status> TableStore::read_changes() {
  const Result<KeyValue> version = co_await store_.read_key(kTableVersionKey);
  CO_RETURN_IF_ERROR(version);
  if (!needs_snapshot_ && version->revision == revision_ &&
      version->value.value_or("0") == std::to_string(min_version_)) {
    co_return Status();
  }
  if (!needs_snapshot_ && version->revision > watch_revision_ &&
      get_revision_generation(version->revision) == get_revision_generation(watch_revision_)) {
    const Status status = co_await follow_changes(version->revision);
    if (status.get_code() != ErrorCode::kNotFound && status.get_code() != ErrorCode::kCorruption) {
      co_return status;
    }
  }
  co_return co_await read_snapshot();
}

// The digest shows a change that the watch dropped, and a table that a rollback replaced.
Future<Status> TableStore::follow_changes(Revision revision) {
  for (int count = 0; count < kMaxWatchCount && watch_revision_ < revision; ++count) {
    const Result<KeyValueList> changes =
        co_await store_.wait_for_changes(kTableKeyPrefix, watch_revision_);
    CO_RETURN_IF_ERROR(changes);
    needs_snapshot_ = true;
    CO_RETURN_IF_ERROR(apply_entries(changes->entries, table_));
    if (table_.get_digest() != table_.get_header().digest() ||
        table_.get_version() != min_version_) {
      break;
    }
    needs_snapshot_ = false;
    if (changes->revision <= watch_revision_) {
      break;
    }
    watch_revision_ = changes->revision;
  }
  if (needs_snapshot_ || revision_ < revision) {
    COUNT_PROBE("stripe_placement.table_reloaded");
    co_return make_error(ErrorCode::kNotFound, "the watch lacks revision={}", revision);
  }
  co_return Status();
}

Future<Status> TableStore::read_snapshot() {
  needs_snapshot_ = true;
  const Result<KeyValueList> snapshot = co_await store_.read_prefix(kTableKeyPrefix);
  CO_RETURN_IF_ERROR(snapshot);
  GroupTable table;
  revision_ = 0;
  min_version_ = 0;
  CO_RETURN_IF_ERROR(apply_entries(snapshot->entries, table));
  table_ = std::move(table);
  watch_revision_ = snapshot->revision;
  needs_snapshot_ = false;
  co_return Status();
}

Status TableStore::apply_entries(const std::vector<KeyValue>& entries, GroupTable& table) {
  proto::GroupTableUpdate update;
  std::set<std::string> deleted_keys;
  for (const KeyValue& entry : entries) {
    if (!entry.value) {
      deleted_keys.insert(entry.key);
      continue;
    }
    deleted_keys.erase(entry.key);
    if (entry.key.starts_with(kDriveKeyPrefix)) {
      RETURN_IF_ERROR(parse_entry(entry, kDriveKeyPrefix, *update.add_drives()));
    } else if (entry.key.starts_with(kGroupKeyPrefix)) {
      RETURN_IF_ERROR(parse_entry(entry, kGroupKeyPrefix, *update.add_groups()));
    } else if (entry.key == kTableVersionKey && absl::SimpleAtoi(*entry.value, &min_version_)) {
      revision_ = entry.revision;
    } else if (entry.key == conversion::kChunkPlacementKey) {
      // Until then, a manager of a released version may write the version key too.
      if (proto::ChunkPlacement map; !map.ParseFromString(*entry.value) ||
                                     map.format_version() != conversion::kFrozenPlacementVersion) {
        return make_error(ErrorCode::kUnavailable, "the conversion to stripes has not begun");
      }
    } else if (entry.key != kTableHeaderKey ||
               !update.mutable_header()->ParseFromString(*entry.value)) {
      return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", entry.key);
    }
  }
  const auto list_unless_deleted = [&](const proto::Drive& drive) {
    if (!deleted_keys.empty() &&
        !deleted_keys.contains(make_entry_key(kDriveKeyPrefix, drive.id()))) {
      update.add_all_drive_ids(drive.id());
    }
  };
  std::ranges::for_each(update.drives(), list_unless_deleted);
  for (const auto& [drive_id, drive] : table.get_drives()) {
    list_unless_deleted(drive);
  }
  return table.apply_update(update);
}

}  // namespace twinblk::stripe
