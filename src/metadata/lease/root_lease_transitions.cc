#include "metadata/lease/root_lease_transitions.h"

#include <algorithm>

#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kShardKeyCount = 1 << 20;

}  // namespace

bool is_without_hosts(const proto::VolumeRecord& record) {
  return record.attachment().host().empty() && record.fragments().empty();
}

bool needs_flattening(const proto::VolumeRecord& record) {
  return !is_unverified(record) &&
         (record.has_legacy_layer() || (record.has_parent() && record.should_flatten()));
}

bool has_root_work(const proto::VolumeRecord& record) {
  return is_without_hosts(record) && record.root_commit_number() != 0 &&
         (record.needs_root_lease() || !record.lease().host().empty() || needs_flattening(record) ||
          record.deletion_phase() == proto::VolumeRecord::UNREFERENCED);
}

Sequence get_min_destaged_sequence(const proto::VolumeRecord& record, Sequence trim_sequence) {
  return record.has_revert() && Sequence{record.revert().sequence()} == trim_sequence
             ? trim_sequence - 1
             : trim_sequence;
}

void grant_lease(proto::VolumeRecord& record, const proto::Copy& holder) {
  proto::Lease& lease = *record.mutable_lease();
  lease.set_host(holder.host());
  lease.set_incarnation(holder.incarnation());
  if (is_unverified(record)) {
    lease.set_epoch(lease.epoch() + 1);
  } else {
    record.set_epoch(record.epoch() + 1);
    lease.set_epoch(record.epoch());
  }
}

void grant_root_lease(proto::VolumeRecord& record, const std::string& host,
                      std::uint64_t base_epoch) {
  // The first attach keeps this key, since two shards of a host must not act on one volume.
  if (record.attachment().generation() == 0) {
    record.set_shard_key(static_cast<std::uint32_t>(1 + record.id() % kShardKeyCount));
  }
  record.mutable_lease()->set_epoch(std::max(record.lease().epoch(), base_epoch));
  proto::Copy holder;
  holder.set_host(host);
  grant_lease(record, holder);
  record.set_needs_root_lease(true);
}

bool return_refused_lease(proto::VolumeRecord& record, const std::string& host) {
  if (record.lease().host() != host || record.refusal().empty() || record.fragments().empty()) {
    return false;
  }
  proto::VolumeRecord without_lease = record;
  without_lease.clear_lease();
  if (list_volume_hosts(without_lease).contains(host)) {
    return false;
  }
  proto::Copy holder;
  holder.set_host(record.fragments().rbegin()->copies(0).host());
  grant_lease(record, holder);
  return true;
}

void end_lease(proto::VolumeRecord& record) {
  record.set_takeover_count(0);
  if (is_unverified(record)) {
    record.mutable_lease()->clear_host();
    return;
  }
  record.clear_lease();
  record.clear_refusal();
  record.set_epoch(record.epoch() + 1);
}

void complete_root_work(proto::VolumeRecord& record,
                        const proto::UpdateLeaseRequest::Release& release) {
  record.clear_needs_root_lease();
  // The deletion ended the lease, so this holder has known of it from the start.
  if (is_hidden(record)) {
    record.set_deletion_phase(release.has_empty_catalog() ? proto::VolumeRecord::UNREFERENCED
                                                          : proto::VolumeRecord::EMPTIED);
  }
}

void remove_layers(proto::VolumeRecord& record,
                   const proto::UpdateLeaseRequest::RemoveLayers& transition) {
  record.set_takeover_count(0);
  record.set_converted_block_count(
      std::max(record.converted_block_count(), transition.converted_block_count()));
  record.set_converted_object_block_count(
      std::max(record.converted_object_block_count(), transition.converted_object_block_count()));
  if (transition.has_conversion_pass() &&
      transition.conversion_pass().end_block() >= record.conversion_pass().end_block()) {
    *record.mutable_conversion_pass() = transition.conversion_pass();
  }
  if (transition.removes_legacy_layer()) {
    record.clear_legacy_layer();
    record.clear_conversion_pass();
  }
  if (transition.removes_parent() && record.has_parent()) {
    record.mutable_released_parent()->set_volume_id(record.parent().volume_id());
    record.mutable_released_parent()->set_snapshot_id(record.parent().snapshot_id());
    record.clear_parent();
    record.clear_image();
    record.clear_parent_name();
    record.clear_parent_generations();
    record.clear_should_flatten();
  }
}

void start_revert(proto::VolumeRecord& record, std::uint64_t snapshot_id) {
  end_lease(record);
  record.set_needs_root_lease(true);
  record.set_trim_sequence(record.trim_sequence() + 1);
  record.mutable_revert()->set_snapshot_id(snapshot_id);
  record.mutable_revert()->set_sequence(record.trim_sequence());
  // I20: a host adopts the blocks of its saved read cache only while this is unchanged.
  record.set_last_fragment_epoch(record.epoch());
}

void hide_volume(proto::VolumeRecord& record, std::uint64_t base_epoch) {
  if (!is_hidden(record)) {
    record.set_deletion_phase(proto::VolumeRecord::HIDDEN);
  }
  // Only the lease has the epoch of an unverified record.
  record.set_epoch(std::max({record.epoch(), record.lease().epoch(), base_epoch}));
  record.clear_refusal();
  record.clear_fragments();
  record.clear_pending_snapshots();
  record.clear_should_flatten();
  record.set_may_have_references(true);
  end_lease(record);
  record.set_needs_root_lease(true);
}

}  // namespace twinblk
