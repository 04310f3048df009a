#include "backend/root/root_round.h"

#include <algorithm>
#include <utility>

#include "backend/root/root_slot.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kSlowReplicaDelay = 2 * kRootRefreshInterval;
constexpr int kSlowLatencyFactor = 2;
// The managers evict a silent replica sooner, unless several links are broken.
constexpr Duration kRelayDelay = std::chrono::seconds(3);

Status validate_response(const proto::ReadRootRequest& request, const proto::RootSlot& slot) {
  if (slot.volume_id() != request.volume_id()) {
    return make_error(ErrorCode::kCorruption, "a replica returned volume_id={}, expected {}",
                      slot.volume_id(), request.volume_id());
  }
  return validate_slot(slot);
}

Status validate_response(const proto::UpdateRootRequest& request, const proto::RootSlot& slot) {
  proto::ReadRootRequest read;
  read.set_volume_id(request.volume_id());
  RETURN_IF_ERROR(validate_response(read, slot));
  if (request.lease_epoch() == 0 || has_fence(slot, request) ||
      slot.fence_epoch() < request.lease_epoch()) {
    return {};
  }
  COUNT_PROBE("stripe_root.writer_fenced");
  if (Epoch{slot.fence_epoch()} == kTombstoneEpoch) {
    return make_error(ErrorCode::kRefused, "volume_id={} is deleted", request.volume_id());
  }
  return make_error(ErrorCode::kFenced,
                    "volume_id={}: another writer has fenced the root with epoch={}, which "
                    "ends epoch={}",
                    request.volume_id(), slot.fence_epoch(), request.lease_epoch());
}

}  // namespace

RootRound::RootRound(ReplicaCaller caller, std::set<DriveId>& relayed_ids,
                     const proto::StripeGroup& group, const proto::ReadRootRequest& request)
    : caller_(caller), relayed_ids_(relayed_ids), group_(group) {
  start_calls(request);
}

RootRound::RootRound(ReplicaCaller caller, std::set<DriveId>& relayed_ids,
                     const proto::StripeGroup& group, const proto::UpdateRootRequest& request)
    : caller_(caller), relayed_ids_(relayed_ids), group_(group) {
  start_calls(request);
}

template <typename Request>
void RootRound::start_calls(Request request) {
  const std::vector<proto::RootReplicaAddress> replicas =
      list_replicas(group_, {proto::GroupMember::IN_SYNC, proto::GroupMember::JOINING});
  for (const proto::RootReplicaAddress& replica : replicas) {
    last_errors_[DriveId{replica.drive_id()}] = ErrorCode::kOk;
  }
  for (const proto::RootReplicaAddress& replica : replicas) {
    *request.mutable_replica() = replica;
    tasks_.add_task(repeat_call(request));
    tasks_.add_task(repeat_relayed_call(request));
  }
  witness_id_ = DriveId{replicas[caller_.loop.generate_random() % replicas.size()].drive_id()};
  tasks_.add_task(watch_version());
  tasks_.add_task(report_delay());
}

template <typename Request>
Future<> RootRound::repeat_call(Request request) {
  const DriveId drive_id{request.replica().drive_id()};
  for (Backoff backoff = kReplicaBackoff;;) {
    co_await call_member(request);
    if (!last_errors_.contains(drive_id) || has_failed_) {
      co_return;
    }
    co_await caller_.loop.sleep_for(backoff.take_delay());
  }
}

template <typename Request>
Future<> RootRound::repeat_relayed_call(Request request) {
  const DriveId drive_id{request.replica().drive_id()};
  if (!relayed_ids_.contains(drive_id)) {
    co_await caller_.loop.sleep_for(kRelayDelay);
  }
  while (reachable_ids_.empty()) {
    co_await response_arrived_.wait();
  }
  Backoff backoff = kReplicaBackoff;
  for (std::size_t count = 0; last_errors_.contains(drive_id) && !has_failed_; ++count) {
    request.mutable_replica()->set_relay_drive_id(
        to_integer(reachable_ids_[count % reachable_ids_.size()]));
    co_await call_member(request);
    co_await caller_.loop.sleep_for(backoff.take_delay());
  }
}

template <typename Request>
Future<> RootRound::call_member(Request request) {
  const DriveId drive_id{request.replica().drive_id()};
  const bool is_relayed = request.replica().relay_drive_id() != 0;
  const TimePoint start_time = caller_.loop.get_time();
  Result<proto::RootSlotResponse> response =
      co_await caller_.call_replica<proto::RootSlotResponse>(request);
  const Status status =
      response.is_ok() ? validate_response(request, response->slot()) : response.get_status();
  const ErrorCode code = status.get_code();
  if (!last_errors_.contains(drive_id)) {
    co_return;  // Its other call was first.
  }
  if (code == ErrorCode::kFenced || code == ErrorCode::kInvalidArgument ||
      code == ErrorCode::kRefused) {
    has_failed_ = true;
    promise_.set_value(status);
    co_return;
  }
  if (!status.is_ok()) {
    if (!is_relayed) {
      last_errors_[drive_id] = code;
    }
    co_return;
  }
  if (is_relayed) {
    COUNT_PROBE("stripe_root.request_relayed");
    relayed_ids_.insert(drive_id);
  } else {
    relayed_ids_.erase(drive_id);
    reachable_ids_.push_back(drive_id);
    witness_id_ = drive_id;
    response_latency_ = caller_.loop.get_time() - start_time;
  }
  responses_.push_back(*std::move(response));
  last_errors_.erase(drive_id);
  response_arrived_.notify_all();
  if (last_errors_.empty()) {
    promise_.set_value(responses_);
  }
}

Future<> RootRound::watch_version() {
  const proto::StripeGroup* group = nullptr;
  do {
    co_await caller_.groups.wait_for_change();
    group = caller_.groups.find_group(GroupId{group_.id()});
  } while (group != nullptr && group->version() == group_.version());
  COUNT_PROBE("stripe_root.round_superseded");
  promise_.set_value(RootResponses());
}

Future<> RootRound::report_delay() {
  // A pause of this process does not count.
  for (Duration delay = kRootRefreshInterval;; delay += kRootRefreshInterval) {
    co_await caller_.loop.sleep_for(kRootRefreshInterval);
    caller_.groups.request_refresh();
    caller_.groups.check_connectivity(witness_id_);
    // If no replica answers, the caller itself is probably cut off.
    if (responses_.empty() ||
        delay < std::max(kSlowReplicaDelay, kSlowLatencyFactor * response_latency_)) {
      continue;
    }
    for (const auto& [drive_id, code] : last_errors_) {
      if (code != ErrorCode::kConflict && code != ErrorCode::kPermissionDenied) {
        caller_.groups.report_slow_drive(drive_id);
      }
    }
  }
}

}  // namespace twinblk::stripe
