#include "manager/volumes/volume_deletion.h"

#include <string>
#include <utility>

#include "manager/store/records.h"
#include "metadata/generation.h"
#include "metadata/lease/root_lease_transitions.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk {
namespace {

bool may_have_references(const proto::VolumeRecord& record) {
  // An unverified record may be older than the first reference.
  return record.deletion_phase() != proto::VolumeRecord::UNREFERENCED &&
         (record.may_have_references() ||
          (is_unverified(record) && record.root_commit_number() != 0));
}

proto::PendingTombstoneRecord make_pending_tombstone(const proto::VolumeRecord& record) {
  proto::PendingTombstoneRecord pending;
  pending.set_format_version(kRecordFormatVersion);
  pending.set_volume_id(record.id());
  pending.set_root_group_id(record.root_group_id());
  const auto set_parent = [&pending](const auto& parent) {
    pending.set_parent_volume_id(parent.volume_id());
    pending.set_parent_snapshot_id(parent.snapshot_id());
  };
  record.has_parent() ? set_parent(record.parent()) : set_parent(record.released_parent());
  return pending;
}

}  // namespace

std::string make_pending_tombstone_key(std::uint64_t volume_id) {
  return fmt::format("{}{:016x}", kPendingTombstoneKeyPrefix, volume_id);
}

void add_volume_deletion(proto::VolumeRecord record, std::uint64_t generation,
                         Transaction& transaction) {
  const std::string key = make_volume_key(record.id());
  if (may_have_references(record)) {
    hide_volume(record, get_generation_base(generation));
    add_conditional_write(transaction, key, std::move(record));
    return;
  }
  transaction.comparisons.push_back({key, record.revision()});
  transaction.mutations.push_back({key, std::nullopt});
  if (record.root_group_id() != 0) {
    transaction.mutations.push_back({make_pending_tombstone_key(record.id()),
                                     make_pending_tombstone(record).SerializeAsString()});
  }
}

}  // namespace twinblk
