#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "backend/api/drive_store.h"
#include "backend/root/pin_table.h"
#include "backend/root/replica_calls.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

class DeletedVolumes;

std::string make_slot_record_key(GroupId group_id, std::uint64_t volume_id);

// One drive's replica of one root group.
//
// It serves only the newest version of the group that it knows, and only if that version names the
// drive's current session. So nothing that it acknowledged before a restart counts together with
// what it acknowledges afterwards (B4).
//
// It is caught up after it has merged one authoritative replica, or all other in-sync ones, under
// one version. Until then it stores updates, but its answers decide nothing.
//
// Under each version it also merges every other active member, since one that returns may have the
// only current roots. The group is healthy only after that.
class RootReplica {
 public:
  // Loads the group's slots. The arguments' references outlive it.
  RootReplica(ReplicaCaller caller, DriveStore& drive, GroupId group_id,
              DeletedVolumes& deleted_volumes);

  // Ignores a version that is not newer.
  void apply_group(const proto::StripeGroup& group);
  const proto::StripeGroup& get_group() const { return group_; }
  void describe_replica(proto::DriveStatus& status) const;

  // These take effect before they first suspend.
  Future<Result<proto::RootSlotResponse>> update_root(proto::UpdateRootRequest request);
  Future<Status> merge_roots(proto::MergeRootsRequest request);
  Result<proto::RootSlotResponse> read_root(const proto::ReadRootRequest& request);
  Result<proto::ListRootsResponse> list_roots(const proto::ListRootsRequest& request) const;

 private:
  using SlotList = google::protobuf::RepeatedPtrField<proto::RootSlot>;

  // Of successive commits whose predecessor the replica lacks.
  struct Refusals {
    TimePoint first_time;
    TimePoint last_time;
  };

  const proto::GroupMember* find_own_member() const;
  std::vector<proto::RootReplicaAddress> list_other_members(
      std::initializer_list<proto::GroupMember::State> states) const;
  // UNSPECIFIED unless the group names the drive's current session.
  proto::GroupMember::State get_state() const;
  bool is_authoritative() const;
  Status admit_request(const proto::RootReplicaAddress& address) const;
  // Returns whether more slots follow.
  bool copy_slots(std::uint64_t after_volume_id, SlotList& slots) const;
  Future<Status> merge_slots(const SlotList& slots);
  // True if `other` adds nothing to the slot that the drive has synced.
  bool has_stored_slot(const proto::RootSlot& other) const;
  Future<> repeat_record_write(DriveStore::RecordUpdates updates);

  Future<> follow_version();
  Future<> catch_up();
  Future<> merge_active_members();
  // Returns whether the source was authoritative when the merge began.
  Future<bool> merge_source(proto::RootReplicaAddress source);
  Future<> hand_over_slots();
  // Replaces the slots of deleted volumes with the drive's ranges.
  Future<> erase_deleted_slots();

  ReplicaCaller caller_;
  DriveStore& drive_;
  GroupId group_id_;
  proto::StripeGroup group_;
  std::uint64_t persisted_version_ = 0;
  // The session in which it caught up, or for a former member, handed its slots over.
  std::uint64_t caught_up_session_id_ = 0;
  bool is_merging_ = false;  // It has not merged all active members under this version.
  PinTable pins_;
  std::map<std::uint64_t, proto::RootSlot> slots_;  // By volume id, with the unsynced updates.
  std::map<std::uint64_t, Refusals> refusals_;      // By volume id.
  Future<> version_task_;
  DeletedVolumes& deleted_volumes_;
  Condition tombstone_stored_;
  Future<> erasure_task_;
};

}  // namespace twinblk::stripe
