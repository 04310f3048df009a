#include "backend/root/root_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "backend/root/deleted_volumes.h"
#include "backend/root/root_racks.h"
#include "backend/root/root_slot.h"
#include "base/probe.h"
#include "base/task_set.h"
#include "proto/control.pb.h"

namespace twinblk::stripe {
namespace {

// A page ends with the slot that reaches this size. The smallest drive stores it in one update.
constexpr std::size_t kPageBytes = 6 * kKiB;
// A writer repeats a commit every second while all replicas lack its predecessor.
constexpr Duration kRefusalLifetime = std::chrono::seconds(2);
constexpr std::size_t kRecordOverheadBytes = 64;
constexpr std::size_t kMaxMergeBytes = kPageBytes + kMaxRootBytes + kKiB;
// Collects the tombstones of concurrent deletions.
constexpr Duration kErasureDelay = std::chrono::milliseconds(100);

std::string make_slot_key_prefix(GroupId group_id) {
  return fmt::format("root/{:016x}/", to_integer(group_id));
}

bool is_tombstone_slot(const proto::RootSlot& slot) {
  if (Epoch{slot.root_epoch()} != kTombstoneEpoch) {
    return false;
  }
  const Result<proto::Root> root = decode_root(slot);
  return root.is_ok() && root->is_tombstone();
}

}  // namespace

std::string make_slot_record_key(GroupId group_id, std::uint64_t volume_id) {
  return fmt::format("{}{:016x}", make_slot_key_prefix(group_id), volume_id);
}

RootReplica::RootReplica(ReplicaCaller caller, DriveStore& drive, GroupId group_id,
                         DeletedVolumes& deleted_volumes)
    : caller_(caller), drive_(drive), group_id_(group_id), deleted_volumes_(deleted_volumes) {
  const std::string prefix = make_slot_key_prefix(group_id);
  const auto& records = drive.get_records();
  for (auto record = records.lower_bound(prefix);
       record != records.end() && record->first.starts_with(prefix); ++record) {
    proto::RootSlot slot;
    if (slot.ParseFromString(record->second) && validate_slot(slot).is_ok() &&
        record->first == make_slot_record_key(group_id, slot.volume_id())) {
      const std::uint64_t volume_id = slot.volume_id();
      slots_.emplace(volume_id, std::move(slot));
    } else {
      // Catch-up replaces it, as on a rolled-back drive.
      spdlog::error("drive_id={:016x}: the record with key={} is not a valid root",
                    drive.get_drive_id(), record->first);
    }
  }
  erasure_task_ = erase_deleted_slots();
}

void RootReplica::apply_group(const proto::StripeGroup& group) {
  if (group.version() <= group_.version()) {
    return;
  }
  const bool was_active =
      get_state() == proto::GroupMember::IN_SYNC || get_state() == proto::GroupMember::JOINING;
  group_ = group;
  // In any other state it may have missed commits, even under versions that it never saw.
  if (!was_active || get_state() != proto::GroupMember::IN_SYNC) {
    caught_up_session_id_ = 0;
  }
  is_merging_ =
      get_state() == proto::GroupMember::IN_SYNC || get_state() == proto::GroupMember::JOINING;
  version_task_ = {};
  version_task_ = follow_version();
}

void RootReplica::describe_replica(proto::DriveStatus& status) const {
  if (slots_.empty() && find_own_member() == nullptr) {
    return;
  }
  proto::GroupStatus& entry = *status.add_groups();
  entry.set_group_id(to_integer(group_id_));
  entry.set_version(persisted_version_);
  entry.set_stored_bytes(slots_.size() * kRecordOverheadBytes);  // A lower bound.
  entry.set_is_caught_up(persisted_version_ == group_.version() &&
                         caught_up_session_id_ == drive_.get_session_id());
  entry.set_is_merging(is_merging_);
  const TimePoint now = caller_.loop.get_time();
  for (const auto& [volume_id, refusals] : refusals_) {
    if (now < refusals.last_time + kRefusalLifetime &&
        refusals.last_time >= refusals.first_time + kRefusalLifetime) {
      status.add_volume_problems(
          fmt::format("destage of volume_id={} waits, because the drives of root group_id={:x} are "
                      "rolled back; return their current contents",
                      volume_id, group_id_));
    }
  }
}

const proto::GroupMember* RootReplica::find_own_member() const {
  const auto member = std::ranges::find(group_.members(), to_integer(drive_.get_drive_id()),
                                        &proto::GroupMember::drive_id);
  return member != group_.members().end() ? &*member : nullptr;
}

proto::GroupMember::State RootReplica::get_state() const {
  const proto::GroupMember* member = find_own_member();
  return member != nullptr && member->session_id() == drive_.get_session_id()
             ? member->state()
             : proto::GroupMember::UNSPECIFIED;
}

bool RootReplica::is_authoritative() const {
  return get_state() == proto::GroupMember::IN_SYNC &&
         caught_up_session_id_ == drive_.get_session_id();
}

Status RootReplica::admit_request(const proto::RootReplicaAddress& address) const {
  RETURN_IF_ERROR(drive_.get_failure());
  if (address.group_version() < group_.version()) {
    COUNT_PROBE("stripe_root.older_version_refused");
    return make_error(ErrorCode::kConflict, "root group_id={:x} has version={}, not {}", group_id_,
                      group_.version(), address.group_version());
  }
  if (address.group_version() > group_.version() ||
      (get_state() != proto::GroupMember::IN_SYNC && get_state() != proto::GroupMember::JOINING)) {
    caller_.groups.request_refresh();
    return make_error(ErrorCode::kUnavailable,
                      "drive_id={:016x} has not joined version={} of root group_id={:x}",
                      drive_.get_drive_id(), address.group_version(), group_id_);
  }
  return {};
}

Future<Result<proto::RootSlotResponse>> RootReplica::update_root(proto::UpdateRootRequest request) {
  proto::ReadRootRequest read;
  read.set_volume_id(request.volume_id());
  *read.mutable_replica() = request.replica();
  Result<proto::RootSlotResponse> response = read_root(read);
  CO_RETURN_IF_ERROR(response);
  if (request.lease_epoch() == 0 && !has_root(response->slot()) &&
      !drive_.has_space_for_new_root()) {
    co_return make_error(ErrorCode::kRefused,
                         "drive_id={:016x} has no space for the root of another volume; delete "
                         "volumes or add larger drives",
                         drive_.get_drive_id());
  }
  CO_RETURN_IF_ERROR(apply_update(*response->mutable_slot(), request));
  if (lacks_predecessor(response->slot(), request)) {
    const TimePoint now = caller_.loop.get_time();
    refusals_.try_emplace(request.volume_id(), Refusals{now}).first->second.last_time = now;
  } else {
    refusals_.erase(request.volume_id());
  }
  // A repetition is written again, because the first write may be unsynced or may have failed.
  SlotList slots;
  *slots.Add() = response->slot();
  const Status status = co_await merge_slots(slots);
  CO_RETURN_IF_ERROR(status);
  co_return response;
}

Future<Status> RootReplica::merge_roots(proto::MergeRootsRequest request) {
  CO_RETURN_IF_ERROR(admit_request(request.replica()));
  if (!is_authoritative()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "drive_id={:016x} has not caught up in root group_id={:x}",
                         drive_.get_drive_id(), group_id_);
  }
  if (request.ByteSizeLong() > kMaxMergeBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "size_bytes={} of the roots exceeds {}",
                         request.ByteSizeLong(), kMaxMergeBytes);
  }
  for (const proto::RootSlot& slot : request.slots()) {
    CO_RETURN_IF_ERROR(validate_slot(slot));
  }
  co_return co_await merge_slots(request.slots());
}

Result<proto::RootSlotResponse> RootReplica::read_root(const proto::ReadRootRequest& request) {
  proto::RootReplicaAddress address = request.replica();
  // Only the caller may have obtained the newer version before the managers failed.
  if (request.accepts_older_version()) {
    address.set_group_version(std::min(address.group_version(), group_.version()));
  }
  RETURN_IF_ERROR(admit_request(address));
  if (request.volume_id() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "volume_id=0 has no root");
  }
  proto::RootSlotResponse response;
  if (is_volume_deleted(drive_, request.volume_id())) {
    *response.mutable_slot() = make_tombstone_slot(request.volume_id());
  } else if (const auto slot = slots_.find(request.volume_id()); slot != slots_.end()) {
    *response.mutable_slot() = slot->second;
  }
  response.mutable_slot()->set_volume_id(request.volume_id());
  response.set_is_authoritative(is_authoritative());
  response.set_is_merging(is_merging_);
  const TimePoint now = caller_.loop.get_time();
  if (request.pin_id() != 0 && has_root(response.slot())) {
    pins_.renew_pin(request.volume_id(), request.pin_id(), get_root_version(response.slot()), now);
  }
  if (const std::optional<RootVersion> pin = pins_.find_oldest_pin(request.volume_id(), now)) {
    response.set_pinned_epoch(to_integer(pin->epoch));
    response.set_pinned_commit_number(pin->commit_number);
  }
  return response;
}

Result<proto::ListRootsResponse> RootReplica::list_roots(
    const proto::ListRootsRequest& request) const {
  RETURN_IF_ERROR(admit_request(request.replica()));
  proto::ListRootsResponse response;
  response.set_has_more(copy_slots(request.after_volume_id(), *response.mutable_slots()));
  response.set_is_authoritative(is_authoritative());
  return response;
}

bool RootReplica::copy_slots(std::uint64_t after_volume_id, SlotList& slots) const {
  auto slot = slots_.upper_bound(after_volume_id);
  for (std::size_t size_bytes = 0; slot != slots_.end() && size_bytes < kPageBytes; ++slot) {
    *slots.Add() = slot->second;
    size_bytes += slot->second.ByteSizeLong() + kRecordOverheadBytes;
  }
  return slot != slots_.end();
}

Future<Status> RootReplica::merge_slots(const SlotList& slots) {
  DriveStore::RecordUpdates updates;
  std::map<std::uint64_t, proto::RootSlot> merged_slots;
  for (const proto::RootSlot& other : slots) {
    if (is_volume_deleted(drive_, other.volume_id())) {
      continue;
    }
    const auto [merged, is_first] = merged_slots.try_emplace(other.volume_id());
    proto::RootSlot& slot = merged->second;
    if (const auto known = slots_.find(other.volume_id()); is_first && known != slots_.end()) {
      slot = known->second;
    }
    merge_slot(slot, other);
    updates[make_slot_record_key(group_id_, slot.volume_id())] = slot.SerializeAsString();
  }
  if (updates.empty()) {
    return Future<Status>::make_ready();
  }
  Future<Status> write = drive_.write_records(std::move(updates));
  // Other replicas would try to copy a slot that this one has refused.
  if (write.is_ready() && !write.get_value().is_ok()) {
    return write;
  }
  for (auto& [volume_id, slot] : merged_slots) {
    const bool is_tombstone = slot.root_epoch() == to_integer(kTombstoneEpoch);
    slots_[volume_id] = std::move(slot);
    if (is_tombstone) {
      tombstone_stored_.notify_all();
    }
  }
  return write;
}

bool RootReplica::has_stored_slot(const proto::RootSlot& other) const {
  const auto slot = slots_.find(other.volume_id());
  const auto record = drive_.get_records().find(make_slot_record_key(group_id_, other.volume_id()));
  if (slot == slots_.end() || record == drive_.get_records().end()) {
    return false;
  }
  proto::RootSlot merged = slot->second;
  merge_slot(merged, other);
  return merged.SerializeAsString() == record->second;
}

Future<> RootReplica::repeat_record_write(DriveStore::RecordUpdates updates) {
  Backoff backoff = kReplicaBackoff;
  while (true) {
    const Status status = co_await drive_.write_records(updates);
    if (status.is_ok()) {
      co_return;
    }
    co_await caller_.loop.sleep_for(backoff.take_delay());
  }
}

Future<> RootReplica::follow_version() {
  // Without a hand-over, absence from the group is no reason to erase a root (B7).
  DriveStore::RecordUpdates updates{{make_group_record_key(group_id_), std::nullopt}};
  if (!slots_.empty() || find_own_member() != nullptr) {
    updates.begin()->second = group_.SerializeAsString();
  }
  const std::uint64_t session_id = drive_.get_session_id();
  const proto::GroupMember::State state = get_state();
  co_await repeat_record_write(std::move(updates));
  persisted_version_ = group_.version();
  if (state == proto::GroupMember::OUTGOING) {
    co_await hand_over_slots();
    caught_up_session_id_ = session_id;
  } else if (state == proto::GroupMember::IN_SYNC || state == proto::GroupMember::JOINING) {
    if (caught_up_session_id_ != session_id) {
      co_await catch_up();
      caught_up_session_id_ = session_id;
    }
    co_await merge_active_members();
    is_merging_ = false;
  }
}

std::vector<proto::RootReplicaAddress> RootReplica::list_other_members(
    std::initializer_list<proto::GroupMember::State> states) const {
  std::vector<proto::RootReplicaAddress> members = list_replicas(group_, states);
  std::erase_if(members, [this](const proto::RootReplicaAddress& member) {
    return DriveId{member.drive_id()} == drive_.get_drive_id();
  });
  return members;
}

Future<> RootReplica::catch_up() {
  const std::vector<proto::RootReplicaAddress> sources =
      list_other_members({proto::GroupMember::IN_SYNC});
  if (sources.empty()) {
    co_return;
  }
  Promise<void> promise;
  Future<> end = promise.get_future();
  std::size_t unmerged_count = sources.size();
  const auto await_merge = [](Future<bool> merge, std::size_t& count,
                              Promise<void>& end_promise) -> Future<> {
    const bool was_authoritative = co_await merge;
    if (was_authoritative || --count == 0) {
      end_promise.set_value();
    }
  };
  TaskSet merges;
  for (const proto::RootReplicaAddress& source : sources) {
    merges.add_task(await_merge(merge_source(source), unmerged_count, promise));
  }
  co_await end;
  COUNT_PROBE("stripe_root.caught_up");
}

// A member that returns has the only current roots if all others were rolled back meanwhile.
// Each return changes the group's version.
Future<> RootReplica::merge_active_members() {
  std::vector<Future<bool>> merges;
  for (const proto::RootReplicaAddress& source :
       list_other_members({proto::GroupMember::IN_SYNC, proto::GroupMember::JOINING})) {
    merges.push_back(merge_source(source));
  }
  for (Future<bool>& merge : merges) {
    co_await merge;
  }
}

Future<bool> RootReplica::merge_source(proto::RootReplicaAddress source) {
  Backoff backoff = kReplicaBackoff;
  bool was_authoritative = false;
  std::uint64_t after_volume_id = 0;
  while (true) {
    const Result<proto::ListRootsResponse> page =
        co_await caller_.list_slots(source, after_volume_id);
    Status status = page.get_status();
    if (status.is_ok()) {
      SlotList new_slots;
      for (const proto::RootSlot& slot : page->slots()) {
        if (!has_stored_slot(slot)) {
          *new_slots.Add() = slot;
        }
      }
      co_await erase_unconfirmed_tombstones(deleted_volumes_.get_context(), new_slots);
      status = co_await merge_slots(new_slots);
    }
    // The ranges come last, since they have the tombstones that left the slots meanwhile.
    if (status.is_ok() && !page->has_more()) {
      status = co_await deleted_volumes_.copy_ranges(drive_, DriveId{source.drive_id()});
    }
    if (!status.is_ok()) {
      co_await caller_.loop.sleep_for(backoff.take_delay());
      continue;
    }
    if (after_volume_id == 0) {
      was_authoritative = page->is_authoritative();
    }
    if (!page->has_more()) {
      co_return was_authoritative;
    }
    after_volume_id = page->slots().rbegin()->volume_id();
  }
}

// The others may all have been rolled back while this drive was away, so it may have the only
// current roots.
Future<> RootReplica::hand_over_slots() {
  const std::vector<proto::RootReplicaAddress> targets =
      list_replicas(group_, {proto::GroupMember::IN_SYNC});
  while (!can_commit_roots(group_, caller_.groups)) {
    co_await caller_.groups.wait_for_change();
  }
  while (!slots_.empty()) {
    proto::MergeRootsRequest request;
    std::ignore = copy_slots(0, *request.mutable_slots());
    for (const proto::RootReplicaAddress& target : targets) {
      *request.mutable_replica() = target;
      Backoff backoff = kReplicaBackoff;
      while (true) {
        const Result<proto::EmptyResponse> response =
            co_await caller_.call_replica<proto::EmptyResponse>(request);
        if (response.is_ok()) {
          break;
        }
        co_await caller_.loop.sleep_for(backoff.take_delay());
      }
    }
    DriveStore::RecordUpdates updates;
    for (const proto::RootSlot& slot : request.slots()) {
      slots_.erase(slot.volume_id());
      updates[make_slot_record_key(group_id_, slot.volume_id())] = std::nullopt;
    }
    COUNT_PROBE("stripe_root.slots_handed_over");
    co_await repeat_record_write(std::move(updates));
  }
}

Future<> RootReplica::erase_deleted_slots() {
  while (true) {
    co_await caller_.loop.sleep_for(kErasureDelay);
    Future<> new_range = deleted_volumes_.wait_for_change();
    Future<> new_tombstone = tombstone_stored_.wait();
    std::map<std::uint64_t, std::string> keys;
    for (auto slot = slots_.begin();
         slot != slots_.end() && keys.size() < DeletedVolumes::kMaxReplacedCount; ++slot) {
      if (is_tombstone_slot(slot->second) || is_volume_deleted(drive_, slot->first)) {
        keys[slot->first] = make_slot_record_key(group_id_, slot->first);
      }
    }
    if (keys.empty()) {
      co_await wait_for_any(new_range, new_tombstone);
      continue;
    }
    const Status status = co_await deleted_volumes_.replace_records(drive_, keys);
    if (!status.is_ok()) {
      co_await caller_.loop.sleep_for(kRefusalLifetime);
      continue;
    }
    // A repeated update may have written a slot again before its range was durable.
    DriveStore::RecordUpdates updates;
    for (const auto& [volume_id, key] : keys) {
      slots_.erase(volume_id);
      refusals_.erase(volume_id);
      updates[key] = std::nullopt;
    }
    COUNT_PROBE("stripe_root.tombstones_joined");
    co_await repeat_record_write(std::move(updates));
  }
}

}  // namespace twinblk::stripe
