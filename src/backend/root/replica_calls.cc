#include "backend/root/replica_calls.h"

#include <algorithm>

#include "backend/root/root_slot.h"

namespace twinblk::stripe {

Future<Result<proto::ListRootsResponse>> ReplicaCaller::list_slots(
    proto::RootReplicaAddress replica, std::uint64_t after_volume_id) const {
  proto::ListRootsRequest request;
  *request.mutable_replica() = replica;
  request.set_after_volume_id(after_volume_id);
  Result<proto::ListRootsResponse> page = co_await call_replica<proto::ListRootsResponse>(request);
  CO_RETURN_IF_ERROR(page);
  bool is_sorted = !page->has_more() || !page->slots().empty();
  for (const proto::RootSlot& slot : page->slots()) {
    CO_RETURN_IF_ERROR(validate_slot(slot));
    is_sorted &= std::exchange(after_volume_id, slot.volume_id()) < slot.volume_id();
  }
  if (!is_sorted) {
    co_return make_error(ErrorCode::kCorruption,
                         "drive_id={:016x} lists the roots of group_id={:x} out of order",
                         replica.drive_id(), replica.group_id());
  }
  co_return page;
}

std::vector<proto::RootReplicaAddress> list_replicas(
    const proto::StripeGroup& group, std::initializer_list<proto::GroupMember::State> states) {
  std::vector<proto::RootReplicaAddress> replicas;
  for (const proto::GroupMember& member : group.members()) {
    if (std::ranges::find(states, member.state()) != states.end()) {
      proto::RootReplicaAddress& replica = replicas.emplace_back();
      replica.set_drive_id(member.drive_id());
      replica.set_group_id(group.id());
      replica.set_group_version(group.version());
    }
  }
  return replicas;
}

}  // namespace twinblk::stripe
