#include "backend/root/root_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "backend/root/root_racks.h"
#include "backend/root/root_round.h"
#include "backend/root/root_slot.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;
using Responses = RootResponses;

constexpr Duration kRollbackRetryDelay = 2 * kRootRefreshInterval;
constexpr Duration kRollbackWarningInterval = 30s;
// A reader of a snapshot waits this long for all members before it takes the root of any one.
constexpr Duration kAllMembersTimeout = 20ms;
// The replicas usually learn a new version of their group well within this time.
constexpr Duration kOlderVersionDelay = 2s;
// A commit waits this long for every member, even if no manager answers.
constexpr Duration kPartialCommitDelay = 750ms;

// While no replica merges, every authoritative one has each completed commit, so the lowest of
// their roots is new enough. `responses` has an authoritative one.
const proto::RootSlot& choose_current_slot(const RootResponses& responses) {
  return std::ranges::min_element(responses, {},
                                  [](const auto& response) {
                                    return std::pair(!response.is_authoritative(),
                                                     get_response_version(response));
                                  })
      ->slot();
}

// True if a drive that answers no request may return with newer roots.
bool has_absent_member(const proto::StripeGroup& group) {
  return !list_replicas(group, {proto::GroupMember::EVICTED, proto::GroupMember::OUTGOING}).empty();
}

// What the managers and the readers of snapshots act on without knowing the log's anchor. A partial
// commit leaves it unchanged, so that a skipped replica is only stale in the volume's own blocks.
std::string encode_shared_state(const proto::Root& root) {
  proto::Root state;
  state.set_required_features(get_layer_features(root));
  state.set_closed_generation_count(root.closed_generation_count());
  state.set_reference_count(root.reference_count());
  state.set_key_id(root.key_id());
  *state.mutable_keys() = root.keys();
  *state.mutable_parent() = root.parent();
  return state.SerializeAsString();
}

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
      const proto::StripeGroup group = co_await wait_for_group();
      const Result<Responses> responses =
          co_await call_version(group, make_fence(epoch_, writer_id_));
      CO_RETURN_IF_ERROR(responses);
      if (responses->empty()) {
        continue;
      }
      if (!requirement.has_latest_anchor && has_absent_member(group)) {
        COUNT_PROBE("stripe_root.refused_without_anchor");
        co_return make_error(
            ErrorCode::kRefused,
            "volume_id={}: its log is unavailable, and a drive of root group_id={:x} "
            "that may have a later root is absent; start or remove its node",
            volume_id_, group_id_);
      }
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
      const Result<bool> is_stored =
          co_await write_successor(request, adopted_version, /*may_be_partial=*/false);
      CO_RETURN_IF_ERROR(is_stored);
      if (*is_stored) {
        is_acquired_ = true;
        shared_state_ = encode_shared_state(*root);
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
    const std::string previous_state = std::exchange(shared_state_, encode_shared_state(root));
    const bool may_be_partial = shared_state_ == previous_state;
    for (TimePoint warning_time;;) {
      const Result<bool> is_stored = co_await write_successor(request, predecessor, may_be_partial);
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
      co_await wait_at_most(caller_.loop, kRollbackRetryDelay, caller_.groups.wait_for_change());
    }
  }

  // All members must answer, since only that shows that the version is still in use.
  Future<Result<proto::Root>> read_root() override {
    const Result<Responses> responses = co_await read_all_members(make_read(/*pin_id=*/0));
    CO_RETURN_IF_ERROR(responses);
    co_return decode_present_root(choose_current_slot(*responses));
  }

  Future<Result<proto::Root>> read_snapshot_root(SnapshotRootQuery query) override {
    proto::ReadRootRequest request = make_read(query.pin_id);
    Future<Result<proto::Root>> current =
        read_root_unless_rolled_back(request, query.known_version);
    Future<Result<proto::Root>> newer;
    if (!query.needs_current_root) {
      // In a working group all members answer first, so the reader sends one round of requests.
      Future<> timer = caller_.loop.sleep_for(has_silent_member_ ? 0ms : kAllMembersTimeout);
      co_await wait_for_any(current, timer);
      if (!current.is_ready()) {
        request.set_accepts_older_version(true);
        newer = find_newer_root(request, query.known_version);
      }
    }
    co_await wait_for_any(current, newer);
    has_silent_member_ = !current.is_ready();
    co_return current.is_ready() ? current.take_value() : newer.take_value();
  }

  bool may_be_rolled_back() const override { return may_be_rolled_back_; }

  Future<> renew_pin(std::uint64_t pin_id) override {
    proto::ReadRootRequest request = make_read(pin_id);
    request.set_accepts_older_version(true);
    const proto::StripeGroup group = co_await wait_for_group();
    RootRound round(caller_, relayed_ids_, group, request);
    co_await wait_for_any(round.get_result());
  }

  Future<> wait_for_readers(RootVersion version) override {
    while (unpinned_version_ < version) {
      COUNT_PROBE("stripe_root.deletion_waited_for_reader");
      co_await caller_.loop.sleep_for(kRootRefreshInterval);
      proto::ReadRootRequest request = make_read(/*pin_id=*/0);
      const proto::StripeGroup group = co_await wait_for_group();
      // Partial commits report the pins while a member is silent.
      Future<> unpinning = unpinned_version_raised_.wait();
      Future<Result<Responses>> call = call_version(group, request);
      if (unpinned_version_ < version) {
        co_await wait_for_any(call, unpinning);
      }
      if (!call.is_ready()) {
        continue;
      }
      const Result<Responses> responses = call.take_value();
      if (!responses.is_ok()) {
        co_return;  // The lease has ended, so its deletions fail too.
      }
      record_pins(*responses, version);
    }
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
  // A member that a partial commit has skipped gets that root while another member merges.
  Future<Result<Responses>> read_all_members(proto::ReadRootRequest request) {
    std::optional<RootVersion> highest_version;
    bool has_merged = false;  // Before this round, whose members answer at different times.
    for (Backoff backoff = kReplicaBackoff;;) {
      Result<Responses> responses = co_await call_group(request);
      CO_RETURN_IF_ERROR(responses);
      highest_version = highest_version.value_or(
          get_response_version(std::ranges::max(*responses, {}, &get_response_version)));
      if (get_root_version(choose_current_slot(*responses)) >= *highest_version || has_merged) {
        co_return responses;
      }
      has_merged = std::ranges::none_of(*responses, &proto::RootSlotResponse::is_merging);
      co_await caller_.loop.sleep_for(backoff.take_delay());
    }
  }

  // A rolled-back root lacks what the reader needs, although a drive that has it may return.
  Future<Result<proto::Root>> read_root_unless_rolled_back(proto::ReadRootRequest request,
                                                           RootVersion known_version) {
    while (true) {
      const Result<Responses> responses = co_await read_all_members(request);
      CO_RETURN_IF_ERROR(responses);
      const proto::RootSlot& slot = choose_current_slot(*responses);
      const proto::StripeGroup& group = *caller_.groups.find_group(group_id_);
      may_be_rolled_back_ = !list_replicas(group, {proto::GroupMember::EVICTED}).empty() ||
                            std::ranges::any_of(*responses, &proto::RootSlotResponse::is_merging);
      const bool is_outdated = !has_root(slot) || get_root_version(slot) < known_version;
      if (!is_outdated ||
          !(has_absent_member(group) ||
            std::ranges::any_of(*responses, &proto::RootSlotResponse::is_merging))) {
        co_return decode_present_root(slot);
      }
      COUNT_PROBE("stripe_root.reader_waited_for_member");
      co_await caller_.loop.sleep_for(kRootRefreshInterval);
    }
  }

  // Returns the first root above `known_version` that any member has.
  Future<Result<proto::Root>> find_newer_root(proto::ReadRootRequest request,
                                              RootVersion known_version) {
    for (Backoff backoff(kRootRefreshInterval, 1min);;) {
      const proto::StripeGroup group = co_await wait_for_group();
      RootRound round(caller_, relayed_ids_, group, request);
      Future<> timer = caller_.loop.sleep_for(backoff.take_delay());
      while (!timer.is_ready()) {
        Future<> response = round.wait_for_response();
        co_await wait_for_any(response, timer);
        for (const proto::RootSlotResponse& answer : round.get_responses()) {
          if (get_response_version(answer) > known_version) {
            COUNT_PROBE("stripe_root.newer_root_of_one_member_used");
            co_return decode_present_root(answer.slot());
          }
        }
      }
      if (round.get_responses().size() > 1) {
        backoff.reset_delay();
      }
    }
  }

  // The commit with `version` had reached the responding replicas, so they pin no earlier root
  // after their responses.
  void record_pins(const Responses& responses, RootVersion version) {
    for (const proto::RootSlotResponse& response : responses) {
      if (response.pinned_commit_number() != 0) {
        version = std::min(
            version, RootVersion{Epoch{response.pinned_epoch()}, response.pinned_commit_number()});
      }
    }
    if (!responses.empty() && unpinned_version_ < version) {
      unpinned_version_ = version;
      unpinned_version_raised_.notify_all();
    }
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

  proto::ReadRootRequest make_read(std::uint64_t pin_id) const {
    proto::ReadRootRequest request;
    request.set_volume_id(to_integer(volume_id_));
    request.set_pin_id(pin_id);
    return request;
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
  Future<Result<bool>> write_successor(proto::UpdateRootRequest request, RootVersion predecessor,
                                       bool may_be_partial) {
    proto::UpdateRootRequest conditional = request;
    conditional.set_predecessor_epoch(to_integer(predecessor.epoch));
    conditional.set_predecessor_commit_number(predecessor.commit_number);
    while (true) {
      const proto::StripeGroup group = co_await wait_for_group();
      if (is_acquired_ && commit_check_) {
        const Status status = co_await commit_check_();
        CO_RETURN_IF_ERROR(status);
      }
      Future<Result<Responses>> call = call_version(group, conditional);
      Future<> other_commit;
      if (is_acquired_) {
        other_commit = commit_without_manager(group, conditional, may_be_partial);
      }
      co_await wait_for_any(call, other_commit);
      if (other_commit.is_ready()) {
        co_return true;
      }
      other_commit = {};
      uses_older_version_ = false;
      uses_partial_commits_ = false;
      Result<Responses> responses = call.take_value();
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
        record_pins(*responses, {epoch_, request.commit_number()});
        record_predecessor(group);
        co_return true;
      }
    }
  }

  // Completes once `request` is committed although some member of `group` does not answer.
  Future<> commit_without_manager(proto::StripeGroup group, proto::UpdateRootRequest request,
                                  bool may_be_partial) {
    const bool has_older_version = predecessor_group_.version() < group.version();
    Future<> older_commit = has_older_version ? commit_under_older_version(request) : Future<>();
    Future<> partial_commit = may_be_partial ? commit_partially(group, request) : Future<>();
    Future<> older_partial_commit = has_older_version && may_be_partial
                                        ? commit_partially(predecessor_group_, request)
                                        : Future<>();
    co_await wait_for_any(older_commit, partial_commit, older_partial_commit);
    uses_older_version_ = older_commit.is_ready();
    uses_partial_commits_ = !uses_older_version_;
    if (partial_commit.is_ready()) {
      record_predecessor(std::move(group));
    }
  }

  // Completes once authoritative members in two racks have stored `request`, if no manager answers.
  // Every fence reaches all members, so such a member has each completed one.
  Future<> commit_partially(proto::StripeGroup group, proto::UpdateRootRequest request) {
    request.set_is_partial(true);
    if (!uses_partial_commits_) {
      co_await caller_.loop.sleep_for(kPartialCommitDelay);
    }
    for (Backoff backoff(kRootRefreshInterval, 1min);;) {
      while (caller_.groups.is_manager_available()) {
        co_await caller_.loop.sleep_for(kPartialCommitDelay / 10);
      }
      caller_.groups.request_refresh();
      RootRound round(caller_, relayed_ids_, group, request);
      Future<> timer = caller_.loop.sleep_for(backoff.take_delay());
      while (!timer.is_ready()) {
        Future<> response = round.wait_for_response();
        co_await wait_for_any(response, timer);
        if (is_partially_committed(round, group, request)) {
          COUNT_PROBE("stripe_root.committed_partially");
          record_pins(round.get_responses(), {epoch_, request.commit_number()});
          co_return;
        }
      }
    }
  }

  bool is_partially_committed(const RootRound& round, const proto::StripeGroup& group,
                              const proto::UpdateRootRequest& request) const {
    std::set<DriveId> drive_ids;
    for (std::size_t index = 0; index < round.get_responses().size(); ++index) {
      const proto::RootSlotResponse& response = round.get_responses()[index];
      // An earlier release ignores is_partial, and so does not report that it merges.
      if (response.is_authoritative() && response.is_merging() &&
          !lacks_predecessor(response.slot(), request)) {
        drive_ids.insert(round.get_responder_ids()[index]);
      }
    }
    const auto has_stored = [&drive_ids](const proto::GroupMember& member) {
      return drive_ids.contains(DriveId{member.drive_id()});
    };
    return !round.has_failed() &&
           count_in_sync_racks(group, caller_.groups, has_stored) >= kMinInSyncRootReplicaCount;
  }

  // Completes once all active members of the previous commit's version have stored `request`. Only
  // this holder may have obtained a newer version before the managers failed. A replica refuses the
  // older one as soon as it knows another, so this equals the commit of a holder that knows less.
  Future<> commit_under_older_version(proto::UpdateRootRequest request) {
    const auto is_lacking = [&request](const proto::RootSlotResponse& response) {
      return lacks_predecessor(response.slot(), request);
    };
    for (Duration delay = uses_older_version_ ? 0s : kOlderVersionDelay;;
         delay = kRootRefreshInterval) {
      co_await caller_.loop.sleep_for(delay);
      RootRound round(caller_, relayed_ids_, predecessor_group_, request);
      const Result<Responses> responses = co_await round.get_result();
      if (responses.is_ok() && can_commit_roots(predecessor_group_, caller_.groups) &&
          std::ranges::any_of(*responses, &proto::RootSlotResponse::is_authoritative) &&
          std::ranges::none_of(*responses, is_lacking)) {
        COUNT_PROBE("stripe_root.committed_under_older_version");
        record_pins(*responses, {epoch_, request.commit_number()});
        co_return;
      }
    }
  }

  std::uint64_t count_predecessor_abandonments() const {
    std::uint64_t count = 0;
    for (const proto::GroupMember& member : predecessor_group_.members()) {
      const proto::Drive* drive = caller_.groups.find_drive(DriveId{member.drive_id()});
      count += drive != nullptr ? drive->abandonment_count() : 0;
    }
    return count;
  }

  void record_predecessor(proto::StripeGroup group) {
    predecessor_group_ = std::move(group);
    abandonment_count_ = count_predecessor_abandonments();
  }

  // Fails if an operator has given up every drive that stored this writer's last root, or the
  // contents that one of them had then.
  Status check_predecessor_drives(const proto::StripeGroup& group) const {
    const auto is_member = [&group](const proto::RootReplicaAddress& replica) {
      return std::ranges::count(group.members(), replica.drive_id(),
                                &proto::GroupMember::drive_id) > 0;
    };
    if (is_acquired_ &&
        (count_predecessor_abandonments() > abandonment_count_ ||
         std::ranges::none_of(list_replicas(predecessor_group_, {proto::GroupMember::IN_SYNC}),
                              is_member))) {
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
          can_commit_roots(*group, caller_.groups)) {
        co_return *group;
      }
      caller_.groups.request_refresh();
      co_await wait_at_most(caller_.loop, kRootRefreshInterval, caller_.groups.wait_for_change());
    }
  }

  // A drive's rack can change, or become known, without a new version of its groups.
  bool is_usable_version(const proto::StripeGroup& group) const {
    const proto::StripeGroup* current = caller_.groups.find_group(group_id_);
    return current != nullptr && current->version() == group.version() &&
           can_commit_roots(group, caller_.groups);
  }

  // Returns the responses of all active members, of which one is authoritative, or none if the
  // group has a newer version first.
  template <typename Request>
  Future<Result<Responses>> call_version(const proto::StripeGroup& group, Request request) {
    for (Backoff backoff = kReplicaBackoff; is_usable_version(group);) {
      RootRound round(caller_, relayed_ids_, group, request);
      Result<Responses> responses = co_await round.get_result();
      if (!responses.is_ok() || responses->empty() ||
          (std::ranges::any_of(*responses, &proto::RootSlotResponse::is_authoritative) &&
           can_commit_roots(group, caller_.groups))) {
        co_return responses;
      }
      COUNT_PROBE("stripe_root.no_authoritative_replica");
      co_await caller_.loop.sleep_for(backoff.take_delay());
    }
    co_return Responses();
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
  proto::StripeGroup predecessor_group_;  // The version under which its last root was stored.
  std::uint64_t abandonment_count_ = 0;   // Of its drives at that time.
  bool uses_older_version_ = false;       // The directory had a newer one then.
  bool uses_partial_commits_ = false;     // That commit skipped a member.
  std::string shared_state_;              // Of its last root.
  std::set<DriveId> relayed_ids_;
  bool is_acquired_ = false;
  bool has_silent_member_ = false;  // The latest read_snapshot_root() did not wait for some member.
  bool may_be_rolled_back_ = false;
  RootVersion unpinned_version_;  // No reader pins an earlier root.
  Condition unpinned_version_raised_;
};

}  // namespace

std::unique_ptr<RootRegister> create_root_register(EventLoop& loop, RpcClient& rpc_client,
                                                   GroupDirectory& groups, VolumeId volume_id,
                                                   GroupId group_id) {
  return std::make_unique<ReplicatedRootRegister>(ReplicaCaller{loop, rpc_client, groups},
                                                  volume_id, group_id);
}

Future<Result<proto::Root>> read_root_without_keys(EventLoop& loop, RpcClient& rpc_client,
                                                   GroupDirectory& groups, VolumeId volume_id,
                                                   GroupId group_id) {
  ReplicatedRootRegister root_register({loop, rpc_client, groups, /*omits_keys=*/true}, volume_id,
                                       group_id);
  co_return co_await root_register.read_root();
}

Future<Status> commit_tombstone(EventLoop& loop, RpcClient& rpc_client, GroupDirectory& groups,
                                VolumeId volume_id, GroupId group_id) {
  ReplicatedRootRegister root_register({loop, rpc_client, groups}, volume_id, group_id);
  co_return co_await root_register.commit_tombstone();
}

}  // namespace twinblk::stripe
