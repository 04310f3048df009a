#include "backend/root/root_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "backend/root/replica_calls.h"
#include "backend/root/root_group_planner.h"
#include "backend/root/root_slot.h"
#include "base/probe.h"
#include "base/task_set.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kRefreshInterval = std::chrono::milliseconds(250);
constexpr Duration kSlowReplicaDelay = 2 * kRefreshInterval;
constexpr int kSlowLatencyFactor = 2;

constexpr Duration kRollbackWarningInterval = std::chrono::seconds(30);

using Responses = std::vector<proto::RootSlotResponse>;

// One request to every in-sync and joining member of one version of a group.
class Round {
 public:
  template <typename Request>
  Round(ReplicaCaller caller, const proto::StripeGroup& group, Request request)
      : caller_(caller), group_id_(GroupId{group.id()}), version_(group.version()) {
    const std::vector<proto::RootReplicaAddress> replicas =
        list_replicas(group, {proto::GroupMember::IN_SYNC, proto::GroupMember::JOINING});
    for (const proto::RootReplicaAddress& replica : replicas) {
      last_errors_[DriveId{replica.drive_id()}] = ErrorCode::kOk;
    }
    for (const proto::RootReplicaAddress& replica : replicas) {
      *request.mutable_replica() = replica;
      tasks_.add_task(repeat_call(request));
    }
    witness_id_ = DriveId{replicas[caller_.loop.generate_random() % replicas.size()].drive_id()};
    tasks_.add_task(watch_version());
    tasks_.add_task(report_delay());
  }

  // The result is empty if the group has a newer version first.
  Future<Result<Responses>>& get_result() { return result_; }

 private:
  template <typename Request>
  Future<> repeat_call(Request request) {
    const DriveId drive_id{request.replica().drive_id()};
    Backoff backoff = kReplicaBackoff;
    while (true) {
      const TimePoint start_time = caller_.loop.get_time();
      Result<proto::RootSlotResponse> response =
          co_await caller_.call_replica<proto::RootSlotResponse>(request);
      const Status status =
          response.is_ok() ? validate_response(request, response->slot()) : response.get_status();
      const ErrorCode code = status.get_code();
      if (code == ErrorCode::kFenced || code == ErrorCode::kInvalidArgument ||
          code == ErrorCode::kRefused) {
        promise_.set_value(status);
        co_return;
      }
      if (status.is_ok()) {
        responses_.push_back(*std::move(response));
        last_errors_.erase(drive_id);
        witness_id_ = drive_id;
        response_latency_ = caller_.loop.get_time() - start_time;
        if (last_errors_.empty()) {
          promise_.set_value(std::move(responses_));
        }
        co_return;
      }
      last_errors_[drive_id] = code;
      co_await caller_.loop.sleep_for(backoff.take_delay());
    }
  }

  static Status validate_response(const proto::ReadRootRequest& request,
                                  const proto::RootSlot& slot) {
    if (slot.volume_id() != request.volume_id()) {
      return make_error(ErrorCode::kCorruption, "a replica returned volume_id={}, expected {}",
                        slot.volume_id(), request.volume_id());
    }
    return validate_slot(slot);
  }

  static Status validate_response(const proto::UpdateRootRequest& request,
                                  const proto::RootSlot& slot) {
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

  Future<> watch_version() {
    const proto::StripeGroup* group = nullptr;
    do {
      co_await caller_.groups.wait_for_change();
      group = caller_.groups.find_group(group_id_);
    } while (group != nullptr && group->version() == version_);
    COUNT_PROBE("stripe_root.round_superseded");
    promise_.set_value(Responses());
  }

  Future<> report_delay() {
    // A pause of this process does not count.
    for (Duration delay = kRefreshInterval;; delay += kRefreshInterval) {
      co_await caller_.loop.sleep_for(kRefreshInterval);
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

  ReplicaCaller caller_;
  GroupId group_id_;
  std::uint64_t version_;
  std::map<DriveId, ErrorCode> last_errors_;  // Of the members that have not answered.
  DriveId witness_id_{};                      // The member that is most likely to answer a ping.
  Duration response_latency_{};               // Of the latest response.
  Responses responses_;
  Promise<Result<Responses>> promise_;
  Future<Result<Responses>> result_ = promise_.get_future();
  TaskSet tasks_;
};

class ReplicatedRootRegister final : public RootRegister {
 public:
  ReplicatedRootRegister(ReplicaCaller caller, VolumeId volume_id, GroupId group_id)
      : caller_(caller), volume_id_(volume_id), group_id_(group_id) {}

  Future<Status> create_root(proto::Root root) override {
    set_required_features(root);
    const Result<Responses> responses =
        co_await call_group(make_write(root, kCreatedRootVersion, WriterId{}));
    co_return responses.get_status();
  }

  Future<Result<proto::Root>> acquire_root(Epoch epoch, RootRequirement requirement) override {
    if (epoch < epoch_ || (epoch == epoch_ && is_acquired_)) {
      co_return make_error(ErrorCode::kFenced,
                           "volume_id={}: the root is acquired with epoch={}, so epoch={} is used",
                           volume_id_, epoch_, epoch);
    }
    if (epoch > epoch_) {
      epoch_ = epoch;
      writer_id_ = WriterId{std::max<std::uint64_t>(caller_.loop.generate_random(), 1)};
      commit_number_ = 0;
      is_acquired_ = false;
    }
    while (true) {
      const Result<Responses> responses = co_await call_group(make_fence(epoch_, writer_id_));
      CO_RETURN_IF_ERROR(responses);
      Result<proto::Root> root =
          decode_present_root(std::ranges::max(*responses, {}, &get_response_version).slot());
      CO_RETURN_IF_ERROR(root);
      if (root->has_inherited_sequence()) {
        const std::uint64_t trim_sequence = to_integer(requirement.trim_sequence);
        root->set_destaged_sequence(std::max(root->destaged_sequence(), trim_sequence));
        root->set_acknowledged_sequence(std::max(root->acknowledged_sequence(), trim_sequence));
      }
      CO_RETURN_IF_ERROR(check_requirement(*root, requirement));
      // An earlier write-back may be on an evicted replica, so its version is not used again.
      commit_number_ = std::max(root->commit_number(), commit_number_ + 1);
      const RootVersion adopted_version = get_root_version(*root);
      const RootVersion version{epoch_, commit_number_};
      const proto::UpdateRootRequest request = make_write(*root, version, writer_id_);
      const Result<bool> is_stored = co_await write_successor(request, adopted_version);
      CO_RETURN_IF_ERROR(is_stored);
      if (*is_stored) {
        is_acquired_ = true;
        co_return root;
      }
    }
  }

  void set_commit_check(std::function<Future<Status>()> check) override {
    commit_check_ = std::move(check);
  }

  Future<Result<proto::Root>> commit_root(proto::Root root) override {
    CHECK(is_acquired_, "volume_id={}: commit_root() precedes acquire_root()", volume_id_);
    COUNT_PROBE("stripe_root.commit_started");
    const RootVersion predecessor{epoch_, commit_number_};
    const RootVersion version{epoch_, ++commit_number_};
    const proto::UpdateRootRequest request = make_write(root, version, writer_id_);
    for (TimePoint warning_time;;) {
      const Result<bool> is_stored = co_await write_successor(request, predecessor);
      if (is_stored.get_status().get_code() == ErrorCode::kRefused) {
        co_return Status(ErrorCode::kFenced, std::string(is_stored.get_status().get_message()));
      }
      CO_RETURN_IF_ERROR(is_stored);
      if (*is_stored) {
        co_return root;
      }
      if (caller_.loop.get_time() >= warning_time) {
        warning_time = caller_.loop.get_time() + kRollbackWarningInterval;
        spdlog::error(
            "destage of volume_id={} waits: the drives of root group_id={:x} are rolled back and "
            "lack epoch={} commit_number={}; return their current contents",
            volume_id_, group_id_, epoch_, predecessor.commit_number);
      }
      co_await wait_at_most(caller_.loop, kSlowReplicaDelay, caller_.groups.wait_for_change());
    }
  }

  // Every authoritative replica has each completed commit, so the lowest of their roots is new
  // enough. All members must answer, since only that shows that the version is still in use.
  Future<Result<proto::Root>> read_root() override {
    proto::ReadRootRequest request;
    request.set_volume_id(to_integer(volume_id_));
    Result<Responses> responses = co_await call_group(request);
    CO_RETURN_IF_ERROR(responses);
    std::erase_if(*responses, [](const auto& response) { return !response.is_authoritative(); });
    co_return decode_present_root(std::ranges::min(*responses, {}, &get_response_version).slot());
  }

  Future<Status> commit_tombstone() {
    const Result<Responses> responses =
        co_await call_group(make_fence(kTombstoneEpoch, kTombstoneWriterId));
    CO_RETURN_IF_ERROR(responses);
    proto::Root tombstone;
    tombstone.set_is_tombstone(true);
    const RootVersion version{kTombstoneEpoch, 1};
    const Result<Responses> stored =
        co_await call_group(make_write(tombstone, version, kTombstoneWriterId));
    co_return stored.get_status();
  }

 private:
  static RootVersion get_response_version(const proto::RootSlotResponse& response) {
    return get_root_version(response.slot());
  }

  Result<proto::Root> decode_present_root(const proto::RootSlot& slot) const {
    if (!has_root(slot)) {
      COUNT_PROBE("stripe_root.root_missing");
      return make_error(ErrorCode::kRefused,
                        "volume_id={}: no in-sync replica of root group_id={:x} has its root",
                        volume_id_, group_id_);
    }
    Result<proto::Root> root = decode_root(slot);
    if (!root.is_ok()) {
      return Status(ErrorCode::kRefused, std::string(root.get_status().get_message()));
    }
    return root;
  }

  Status check_requirement(const proto::Root& root, const RootRequirement& requirement) const {
    if (root.is_tombstone()) {
      return make_error(ErrorCode::kRefused, "volume_id={} is deleted", volume_id_);
    }
    if (!get_root_version(root).satisfies_anchor(requirement.anchor) ||
        Sequence{root.destaged_sequence()} < requirement.trim_sequence) {
      COUNT_PROBE("stripe_root.root_below_anchor");
      return make_error(ErrorCode::kRefused,
                        "volume_id={}: the drives of root group_id={:x} are rolled back: the root "
                        "has epoch={} commit_number={} destaged_sequence={}, expected at least "
                        "epoch={} commit_number={} destaged_sequence={}",
                        volume_id_, group_id_, root.epoch(), root.commit_number(),
                        root.destaged_sequence(), requirement.anchor.epoch,
                        requirement.anchor.commit_number, requirement.trim_sequence);
    }
    return {};
  }

  proto::UpdateRootRequest make_fence(Epoch epoch, WriterId writer_id) const {
    proto::UpdateRootRequest request;
    request.set_volume_id(to_integer(volume_id_));
    request.set_lease_epoch(to_integer(epoch));
    request.set_writer_id(to_integer(writer_id));
    return request;
  }

  // Also sets the register's fields of `root`.
  proto::UpdateRootRequest make_write(proto::Root& root, RootVersion version,
                                      WriterId writer_id) const {
    root.set_format_version(kRootFormatVersion);
    root.set_volume_id(to_integer(volume_id_));
    root.set_epoch(to_integer(version.epoch));
    root.set_writer_id(to_integer(writer_id));
    root.set_commit_number(version.commit_number);
    proto::UpdateRootRequest request = make_fence(version.epoch, writer_id);
    request.set_commit_number(version.commit_number);
    request.set_root(root.SerializeAsString());
    return request;
  }

  // Returns false, having stored nothing under the group's version, if all replicas lack
  // `predecessor`. Their drives may then lack its stripes too (B5).
  Future<Result<bool>> write_successor(proto::UpdateRootRequest request, RootVersion predecessor) {
    proto::UpdateRootRequest conditional = request;
    conditional.set_predecessor_epoch(to_integer(predecessor.epoch));
    conditional.set_predecessor_commit_number(predecessor.commit_number);
    while (true) {
      const proto::StripeGroup group = co_await wait_for_group();
      if (is_acquired_ && commit_check_) {
        const Status status = co_await commit_check_();
        CO_RETURN_IF_ERROR(status);
      }
      Result<Responses> responses = co_await call_version(group, conditional);
      CO_RETURN_IF_ERROR(responses);
      if (responses->empty()) {
        continue;
      }
      const auto lacking_count = std::ranges::count_if(*responses, [&](const auto& response) {
        return lacks_predecessor(response.slot(), conditional);
      });
      if (lacking_count == std::ssize(*responses)) {
        COUNT_PROBE("stripe_root.predecessor_missing");
        CO_RETURN_IF_ERROR(check_predecessor_drives(group));
        co_return false;
      }
      if (lacking_count != 0) {
        responses = co_await call_version(group, request);
        CO_RETURN_IF_ERROR(responses);
      }
      if (!responses->empty()) {
        predecessor_replicas_ = list_replicas(group, {proto::GroupMember::IN_SYNC});
        co_return true;
      }
    }
  }

  // Fails if an operator has given up every drive that stored this writer's last root.
  Status check_predecessor_drives(const proto::StripeGroup& group) const {
    const auto is_member = [&group](const proto::RootReplicaAddress& replica) {
      return std::ranges::count(group.members(), replica.drive_id(),
                                &proto::GroupMember::drive_id) > 0;
    };
    if (is_acquired_ && std::ranges::none_of(predecessor_replicas_, is_member)) {
      return make_error(ErrorCode::kFenced,
                        "volume_id={}: root group_id={:x} has lost every drive that had the root",
                        volume_id_, group_id_);
    }
    return {};
  }

  Future<proto::StripeGroup> wait_for_group() {
    while (true) {
      const proto::StripeGroup* group = caller_.groups.find_group(group_id_);
      if (group != nullptr && group->kind() == proto::StripeGroup::ROOTS &&
          std::ssize(list_replicas(*group, {proto::GroupMember::IN_SYNC})) >=
              kMinInSyncRootReplicaCount) {
        co_return *group;
      }
      caller_.groups.request_refresh();
      co_await wait_at_most(caller_.loop, kRefreshInterval, caller_.groups.wait_for_change());
    }
  }

  // Returns the responses of all active members, of which one is authoritative, or none if the
  // group has a newer version first.
  template <typename Request>
  Future<Result<Responses>> call_version(const proto::StripeGroup& group, Request request) {
    Backoff backoff = kReplicaBackoff;
    while (true) {
      const proto::StripeGroup* current = caller_.groups.find_group(group_id_);
      if (current == nullptr || current->version() != group.version()) {
        co_return Responses();
      }
      Round round(caller_, group, request);
      Result<Responses> responses = co_await round.get_result();
      if (!responses.is_ok() || responses->empty() ||
          std::ranges::any_of(*responses, &proto::RootSlotResponse::is_authoritative)) {
        co_return responses;
      }
      COUNT_PROBE("stripe_root.no_authoritative_replica");
      co_await caller_.loop.sleep_for(backoff.take_delay());
    }
  }

  template <typename Request>
  Future<Result<Responses>> call_group(Request request) {
    while (true) {
      const proto::StripeGroup group = co_await wait_for_group();
      Result<Responses> responses = co_await call_version(group, request);
      if (!responses.is_ok() || !responses->empty()) {
        co_return responses;
      }
    }
  }

  ReplicaCaller caller_;
  VolumeId volume_id_;
  GroupId group_id_;
  Epoch epoch_{};
  WriterId writer_id_{};
  std::function<Future<Status>()> commit_check_;
  std::uint64_t commit_number_ = 0;
  std::vector<proto::RootReplicaAddress> predecessor_replicas_;
  bool is_acquired_ = false;
};

}  // namespace

std::unique_ptr<RootRegister> create_root_register(EventLoop& loop, RpcClient& rpc_client,
                                                   GroupDirectory& groups, VolumeId volume_id,
                                                   GroupId group_id) {
  return std::make_unique<ReplicatedRootRegister>(ReplicaCaller{loop, rpc_client, groups},
                                                  volume_id, group_id);
}

Future<Status> commit_tombstone(EventLoop& loop, RpcClient& rpc_client, GroupDirectory& groups,
                                VolumeId volume_id, GroupId group_id) {
  ReplicatedRootRegister root_register({loop, rpc_client, groups}, volume_id, group_id);
  co_return co_await root_register.commit_tombstone();
}

}  // namespace twinblk::stripe
