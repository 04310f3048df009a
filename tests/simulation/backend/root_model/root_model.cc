#include "root_model.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <string_view>
#include <tuple>

namespace twinblk::root_model {
namespace {

using Index = std::uint8_t;

constexpr Index kMaxReplicaCount = 4;
constexpr Index kInitialMembers = 0b111;
constexpr Index kTombstoneEpoch = 0xFE;  // Its writer has the same id.
constexpr Index kMaxHolderCount = 3;
constexpr Index kMaxVersionCount = 12;
constexpr Index kNoWriter = 0xFF;
// A holder's steps. Each from kWriteBack on writes one root.
constexpr Index kFence = 0;
constexpr Index kWriteBack = 1;
constexpr Index kFirstCommit = 2;
constexpr Index kStepCount = 4;

// A root is named by its holder and step, and a stripe by the commit that adds it.
constexpr Index make_root(Index holder, Index step) {
  return static_cast<Index>((holder * kStepCount) + step);
}
constexpr Index kInitialRoot = make_root(0, kWriteBack);
constexpr Index get_writer(Index root) { return root / kStepCount; }
constexpr Index get_step(Index root) { return root % kStepCount; }
constexpr bool has_bit(unsigned mask, unsigned index) { return ((mask >> index) & 1U) != 0; }
template <typename Mask>
void set_bit(Mask& mask, unsigned index) {
  mask = static_cast<Mask>(mask | (1U << index));
}

struct Slot {
  Index fence_epoch = 1;
  Index fence_writer = 0;
  Index root = kInitialRoot;

  bool operator==(const Slot&) const = default;
};

struct Replica {
  Slot slot;
  Index version = 0;
  Index merged_mask = 0;
  bool is_caught_up = true;
  bool has_old_disk = false;
};

struct Group {
  Index in_sync_mask = 0;
  Index joining_mask = 0;

  Index get_active_mask() const { return in_sync_mask | joining_mask; }
};

struct Holder {
  bool has_started = false;
  Index step = kFence;
  Index version = 0;
  Index acknowledged_mask = 0;
  bool has_authoritative_acknowledgement = false;
  Index adopted_root = kInitialRoot;
  Index last_allowed_step =
      kStepCount;  // The one in progress when the tombstone's fence completed.
};

struct TombstoneFence {
  Index version = 0;
  Index acknowledged_mask = 0;
  bool is_complete = false;
};

// A catch-up's response on its way.
struct Transfer {
  bool is_pending = false;
  bool is_authoritative = false;
  Index source = 0;
  Index target = 0;
  Slot slot;
};

struct State {
  std::array<Replica, kMaxReplicaCount> replicas;
  std::array<Holder, kMaxHolderCount> holders;
  std::array<Group, kMaxVersionCount> groups;
  Transfer transfer;
  TombstoneFence tombstone;
  Index padding = 0;
  Index version = 0;
  Index anchor = kInitialRoot;
  Index fault_count = 0;
  Index faulted_replica_count = 0;  // The others are interchangeable.
  std::uint16_t completed_roots = 1 << kInitialRoot;
  std::uint16_t deleted_stripes = 0;
  std::uint16_t erased_roots = 0;  // A rollback of all drives has also erased their stripes.
};

struct Action {
  const char* format = "";
  Index first = 0;
  Index second = 0;
};

struct Node {
  State state;
  std::uint32_t parent_index;
  Action action;
};

class Search {
 public:
  explicit Search(const Bounds& bounds)
      : bounds_(bounds),
        holder_count_(static_cast<Index>(bounds.epochs.size())),
        replica_count_(static_cast<Index>(bounds.racks.size())) {}

  SearchResult run_search() {
    State initial;
    initial.groups[0].in_sync_mask = kInitialMembers;
    initial.holders[0] = {.has_started = true, .step = kFirstCommit};
    add_state(initial, {});
    for (; node_index_ < nodes_.size() && result_.violation.empty(); ++node_index_) {
      const State& state = nodes_[node_index_].state;
      for (Index holder = 0; holder < holder_count_; ++holder) {
        expand_holder(state, holder);
      }
      for (Index replica = 0; replica < replica_count_; ++replica) {
        expand_membership(state, replica);
        expand_catch_up(state, replica);
      }
      expand_faults(state);
      expand_tombstone(state);
      finish_transfer(state);
      if (is_finished(state, holder_count_ - 1)) {
        ++result_.finished_state_count;
      }
    }
    result_.state_count = nodes_.size();
    return result_;
  }

 private:
  bool has_rule(Rule rule) const { return bounds_.dropped_rule != rule; }
  Index get_epoch(Index root) const { return bounds_.epochs[get_writer(root)]; }
  bool is_finished(const State& state, int holder) const {
    return state.holders[static_cast<Index>(holder)].step ==
           kFirstCommit + (holder == 0 ? bounds_.first_holder_commit_count : 1);
  }

  int count_racks(Index replica_mask) const {
    unsigned rack_mask = 0;
    for (Index index = 0; index < replica_count_; ++index) {
      rack_mask |= has_bit(replica_mask, index) ? 1U << bounds_.racks[index] : 0;
    }
    return std::popcount(rack_mask);
  }
  bool can_commit(Index replica_mask) const {
    return (has_rule(Rule::kCountRacks)
                ? count_racks(replica_mask)
                : std::popcount(replica_mask)) >= (has_rule(Rule::kKeepTwoReplicasInSync) ? 2 : 1);
  }

  // The active replicas that report to have every root of the others.
  Index find_merged_replicas(const State& state) const {
    const Index active_mask = state.groups[state.version].get_active_mask();
    Index merged_mask = 0;
    for (Index index = 0; index < replica_count_; ++index) {
      const Replica& replica = state.replicas[index];
      const bool has_merged = (active_mask & ~replica.merged_mask) == 1 << index;
      if (replica.version == state.version && replica.is_caught_up &&
          (has_merged || !has_rule(Rule::kHealthNeedsMerges))) {
        set_bit(merged_mask, index);
      }
    }
    return merged_mask & active_mask;
  }

  bool has_stale_healthy_replica(const State& state) const {
    const Index healthy_mask =
        find_merged_replicas(state) & state.groups[state.version].in_sync_mask;
    for (Index index = 0; count_racks(healthy_mask) == 3 && index < replica_count_; ++index) {
      const Index root = state.replicas[index].slot.root;
      for (Index other = 0; other < replica_count_; ++other) {
        if (has_bit(healthy_mask, index) && has_bit(healthy_mask, other) &&
            has_bit(state.completed_roots, root) &&
            get_root_version(state, state.replicas[other].slot.root) <
                get_root_version(state, root)) {
          return true;
        }
      }
    }
    return false;
  }

  static Index get_parent(const State& state, Index root) {
    return get_step(root) == kWriteBack ? state.holders[get_writer(root)].adopted_root : root - 1;
  }
  static Index get_stripe(const State& state, Index root) {
    while (root != kInitialRoot && get_step(root) == kWriteBack) {
      root = get_parent(state, root);
    }
    return root;
  }
  static bool contains_commit(const State& state, Index root, Index earlier_root) {
    const Index stripe = get_stripe(state, earlier_root);
    while (root != stripe && root != kInitialRoot) {
      root = get_parent(state, root);
    }
    return root == stripe;
  }
  std::pair<int, int> get_root_version(const State& state, Index root) const {
    int commit_number = 0;
    for (Index next = root; next != kInitialRoot; next = get_parent(state, next)) {
      commit_number += get_step(next) == kWriteBack ? 0 : 1;
    }
    return {get_epoch(root), commit_number};
  }
  Index choose_higher_root(const State& state, Index left, Index right) const {
    return get_root_version(state, right) > get_root_version(state, left) ? right : left;
  }

  void add_state(const State& state, Action action) {
    const std::string_view bytes(reinterpret_cast<const char*>(&state), sizeof(state));
    if (state_hashes_.insert(std::hash<std::string_view>()(bytes)).second) {
      nodes_.push_back({state, node_index_, action});
      if (const char* violation = find_violation(state)) {
        report_violation(violation, action);
      }
    }
  }

  void report_violation(const char* violation, Action action) {
    result_.violation = violation;
    result_.trace.clear();
    for (std::uint32_t index = node_index_;; index = nodes_[index].parent_index) {
      result_.trace.insert(
          0, fmt::format(fmt::runtime(action.format), action.first, action.second) + "; ");
      if (index == 0) {
        return;
      }
      action = nodes_[index].action;
    }
  }

  const char* find_violation(const State& state) const {
    Index newest_root = kInitialRoot;
    for (Index root = 0; root < holder_count_ * kStepCount; ++root) {
      if (!has_bit(state.completed_roots, root)) {
        continue;
      }
      // Roots are visited in version order, unless two writers share an epoch.
      if (get_writer(root) != get_writer(newest_root) &&
          get_epoch(root) == get_epoch(newest_root)) {
        return "two writers have used one epoch";
      }
      if (!bounds_.allows_loss_of_all_replicas && !contains_commit(state, root, newest_root)) {
        return "a completed commit is lost";
      }
      newest_root = root;
    }
    if (bounds_.has_merges && has_stale_healthy_replica(state)) {
      return "a healthy group has a stale replica";
    }
    if (!contains_commit(state, newest_root, state.anchor)) {
      return "an anchored commit is lost";
    }
    return has_bit(state.deleted_stripes, get_stripe(state, newest_root))
               ? "a live stripe is deleted"
               : nullptr;
  }

  // Returns false if the replica has a newer version.
  static bool learn_version(State& state, Index index, Index version) {
    Replica& replica = state.replicas[index];
    if (replica.version < version) {
      replica.version = version;
      replica.merged_mask = 0;
      replica.is_caught_up &= has_bit(state.groups[version].in_sync_mask, index);
      if (state.transfer.target == index) {
        state.transfer = {};
      }
    }
    return replica.version == version;
  }

  static bool is_authoritative(const State& state, Index index) {
    const Replica& replica = state.replicas[index];
    return replica.is_caught_up && has_bit(state.groups[replica.version].in_sync_mask, index);
  }

  Index get_recipients(const State& state, Index step, Index version) const {
    const Group& group = state.groups[version];
    const bool includes_joining =
        has_rule(step == kFence ? Rule::kFenceJoiningReplicas : Rule::kWriteToJoiningReplicas);
    return includes_joining ? group.in_sync_mask | group.joining_mask : group.in_sync_mask;
  }

  void update_holder_version(State& state, Index index) const {
    Holder& holder = state.holders[index];
    holder.version = state.version;
    if (has_rule(Rule::kCountAcknowledgementsInOneVersion)) {
      holder.acknowledged_mask = 0;
      holder.has_authoritative_acknowledgement = false;
      holder.adopted_root = holder.step == kFence ? kInitialRoot : holder.adopted_root;
    }
  }

  void expand_holder(const State& state, Index index) {
    const Holder& holder = state.holders[index];
    if (!holder.has_started) {
      if (state.holders[index - 1].has_started &&
          (!bounds_.is_sequential || state.fault_count == bounds_.faults.size())) {
        State next = state;
        next.holders[index].has_started = true;
        add_state(next, {"holder {} starts", index});
      }
      return;
    }
    if (holder.version != state.version && !is_finished(state, index)) {
      State next = state;
      update_holder_version(next, index);
      add_state(next, {"holder {} learns version {}", index, state.version});
    }
    const bool uses_any_version = bounds_.commits_under_older_versions &&
                                  holder.step >= kFirstCommit && !is_finished(state, index);
    for (Index version = 0; uses_any_version && version < holder.version; ++version) {
      State next = state;
      update_holder_version(next, index);
      next.holders[index].version = version;
      add_state(next, {"holder {} returns to version {}", index, version});
    }
    const Index last_version =
        uses_any_version ? state.version : std::min(holder.version, state.version);
    const auto end_step = static_cast<Index>(holder.step + (is_finished(state, index) ? 0 : 1));
    const Index first_step = index == 0 ? kFirstCommit : kFence;
    const bool has_delays = bounds_.delays_requests;
    for (Index step = has_delays ? first_step : holder.step; step < end_step; ++step) {
      for (Index version = has_delays ? 0 : state.version; version <= last_version; ++version) {
        for (Index replica = 0; replica < replica_count_; ++replica) {
          if (has_bit(get_recipients(state, step, version), replica)) {
            deliver_request(state, make_root(index, step), version, replica);
          }
        }
      }
    }
    if (!is_finished(state, index)) {
      complete_step(state, index);
    }
    expand_deletions(state, index);
  }

  // Once one replica has had the predecessor, the holder sends the root without that condition.
  bool may_store_root(const State& state, Index root, Index version, const Slot& slot) const {
    const Holder& holder = state.holders[get_writer(root)];
    return !has_rule(Rule::kRequirePredecessor) ||
           get_root_version(state, slot.root) >= get_root_version(state, get_parent(state, root)) ||
           (holder.version == version && holder.acknowledged_mask != 0) ||
           holder.step > get_step(root);
  }

  void deliver_request(State state, Index root, Index version, Index replica) {
    const Index writer = get_writer(root);
    const Index epoch = get_epoch(root);
    Slot& slot = state.replicas[replica].slot;
    const bool is_same_writer =
        slot.fence_writer == writer || !has_rule(Rule::kOneWriterForEachEpoch);
    if (!learn_version(state, replica, version) || epoch < slot.fence_epoch ||
        (epoch == slot.fence_epoch && !is_same_writer)) {
      return;
    }
    const bool is_fence = get_step(root) == kFence;
    if (!is_fence && !may_store_root(state, root, version, slot)) {
      return;
    }
    const Slot previous_slot = slot;
    slot = {epoch, writer, slot.root};
    if (!is_fence) {
      slot.root =
          has_rule(Rule::kRefuseLowerRoots) ? choose_higher_root(state, slot.root, root) : root;
    }
    Holder& holder = state.holders[writer];
    if (holder.step == get_step(root) && holder.version == version) {
      set_bit(holder.acknowledged_mask, replica);
      holder.has_authoritative_acknowledgement |= is_authoritative(state, replica);
      if (is_fence) {
        holder.adopted_root = choose_higher_root(state, holder.adopted_root, slot.root);
      }
    } else if (slot == previous_slot) {
      return;  // Its only effect would be that the replica refuses more.
    }
    add_state(state, {is_fence ? "holder {} fences replica {}" : "holder {} writes replica {}",
                      writer, replica});
  }

  void complete_step(State state, Index index) {
    Holder& holder = state.holders[index];
    const bool has_quorum =
        holder.step == kFence && !has_rule(Rule::kFenceEveryInSyncReplica)
            ? std::popcount(holder.acknowledged_mask) >= 2
            : (get_recipients(state, holder.step, holder.version) & ~holder.acknowledged_mask) == 0;
    if (!has_quorum || !holder.has_authoritative_acknowledgement) {
      return;
    }
    const Action action{"holder {} completes step {}", index, holder.step};
    if (holder.step > holder.last_allowed_step) {
      report_violation("a holder uses a deleted volume", action);
    }
    if (holder.step == kFence && has_rule(Rule::kCheckAnchor)) {
      const auto [epoch, commit_number] = get_root_version(state, holder.adopted_root);
      const auto [anchor_epoch, anchor_commit_number] = get_root_version(state, state.anchor);
      if (get_writer(state.anchor) < index &&
          (epoch < anchor_epoch || commit_number < anchor_commit_number)) {
        if (!bounds_.allows_loss_of_all_replicas) {
          report_violation("a volume is refused although a current replica exists", action);
        }
        return;
      }
    }
    if (holder.step == kFence && !has_rule(Rule::kWriteBackBeforeUse)) {
      ++holder.step;
    }
    if (holder.step != kFence) {
      if (has_bit(state.erased_roots, get_parent(state, make_root(index, holder.step)))) {
        report_violation("a commit builds on an erased root", action);
      }
      set_bit(state.completed_roots, make_root(index, holder.step));
    }
    ++holder.step;
    holder.acknowledged_mask = 0;
    holder.has_authoritative_acknowledgement = false;
    holder.version = is_finished(state, index) ? kMaxVersionCount : holder.version;
    add_state(state, action);
  }

  // The holder's own deletions are a subset of the sweep's.
  void expand_deletions(const State& state, Index index) {
    const Holder& holder = state.holders[index];
    if (!bounds_.has_deletions || holder.step <= kFirstCommit) {
      return;
    }
    const Index root = make_root(index, holder.step - 1);
    const bool is_superseded = index + 1 < holder_count_ && state.holders[index + 1].has_started;
    if (!is_superseded || !has_rule(Rule::kNewHolderFencesAnchor)) {
      State next = state;
      next.anchor = choose_higher_root(state, state.anchor, root);
      add_state(next, {"holder {} anchors its commit", index});
    }
    if (state.anchor != root && has_rule(Rule::kAnchorBeforeDeletion)) {
      return;
    }
    State next = state;
    for (Index stripe = 0; stripe < holder_count_ * kStepCount; ++stripe) {
      const bool is_covered =
          get_writer(stripe) == index
              ? stripe < root
              : get_epoch(stripe) <= get_epoch(root) || !has_rule(Rule::kWatermarkEndsAtOwnEpoch);
      if (is_covered) {
        set_bit(next.deleted_stripes, stripe);
      }
    }
    add_state(next, {"the sweep uses the checkpoint of holder {}", index});
  }

  // The tombstone follows its fence, and any copy of it lets the sweep delete every stripe.
  void expand_tombstone(const State& state) {
    if (!bounds_.has_tombstone || state.tombstone.is_complete) {
      return;
    }
    const Index recipients = get_recipients(state, kFence, state.version);
    for (Index index = 0; index < replica_count_; ++index) {
      State next = state;
      if (!has_bit(recipients, index) || !learn_version(next, index, state.version)) {
        continue;
      }
      TombstoneFence& fence = next.tombstone;
      if (std::exchange(fence.version, state.version) != state.version &&
          has_rule(Rule::kCountAcknowledgementsInOneVersion)) {
        fence.acknowledged_mask = 0;
      }
      set_bit(fence.acknowledged_mask, index);
      Slot& slot = next.replicas[index].slot;
      slot = {kTombstoneEpoch, kTombstoneEpoch, slot.root};
      if ((recipients & ~fence.acknowledged_mask) == 0) {
        fence = {.is_complete = true};
        for (Holder& holder : next.holders) {
          holder.last_allowed_step = holder.step;
        }
      }
      add_state(next, {"the tombstone fences replica {}", index});
    }
  }

  Group& add_version(State& state) const {
    state.groups.at(state.version + 1U) = state.groups[state.version];
    ++state.version;
    for (Index index = 0; index < holder_count_ && !bounds_.delays_requests; ++index) {
      if (!is_finished(state, index)) {
        update_holder_version(state, index);
      }
    }
    return state.groups[state.version];
  }

  void expand_membership(const State& state, Index index) {
    const Group& group = state.groups[state.version];
    const Replica& replica = state.replicas[index];
    const auto others = static_cast<Index>(~(1 << index));
    const bool is_joining = has_bit(group.joining_mask, index);
    if (!is_joining && !has_bit(group.in_sync_mask, index)) {
      if (bounds_.is_sequential) {
        return;
      }
      State next = state;
      set_bit(add_version(next).joining_mask, index);
      add_state(next, {"replica {} starts to join", index});
      for (Index target = 0; target < replica_count_; ++target) {
        next = state;
        merge_slot(next, next.replicas[target].slot, replica.slot);
        add_state(next, {"replica {} hands its root to replica {}", index, target});
      }
      return;
    }
    if (is_joining && replica.version == state.version && replica.is_caught_up) {
      State next = state;
      Group& changed = add_version(next);
      changed.joining_mask &= others;
      set_bit(changed.in_sync_mask, index);
      add_state(next, {"replica {} becomes in sync", index});
    }
  }

  void expand_faults(State state) {
    if (state.fault_count == bounds_.faults.size()) {
      return;
    }
    const Fault fault = bounds_.faults[state.fault_count++];
    if (fault.replica_mask != 0) {
      state.faulted_replica_count = replica_count_;
      inject_fault(state, fault);
      return;
    }
    for (Index index = 0; index <= state.faulted_replica_count && index < replica_count_; ++index) {
      State next = state;
      next.faulted_replica_count = std::max<Index>(next.faulted_replica_count, index + 1);
      inject_fault(next, {fault.kind, static_cast<Index>(1 << index)});
    }
  }

  bool is_fault_allowed(const State& state) const {
    Index old_mask = 0;
    for (Index index = 0; index < replica_count_; ++index) {
      if (state.replicas[index].has_old_disk) {
        set_bit(old_mask, index);
      }
    }
    return bounds_.allows_loss_of_all_replicas || count_racks(old_mask) <= 1 ||
           (state.groups[state.version].in_sync_mask & ~old_mask) != 0;
  }

  void inject_fault(State state, Fault fault) {
    if (fault.kind == FaultKind::kJoin) {
      add_version(state).joining_mask |= fault.replica_mask;
      add_state(state, {"replicas {:04b} start to join", fault.replica_mask});
      return;
    }
    if (fault.kind == FaultKind::kEviction) {
      Group& group = add_version(state);
      group.in_sync_mask &= static_cast<Index>(~fault.replica_mask);
      group.joining_mask &= static_cast<Index>(~fault.replica_mask);
      if (can_commit(group.in_sync_mask) && is_fault_allowed(state)) {
        add_state(state, {"replicas {:03b} are evicted", fault.replica_mask});
      }
      return;
    }
    if (has_rule(Rule::kNewVersionAfterRestart)) {
      std::ignore = add_version(state);
    }
    const bool has_old_disk = fault.kind == FaultKind::kOldDisk;
    if (has_old_disk && fault.replica_mask == kInitialMembers) {
      state.erased_roots = state.completed_roots & static_cast<std::uint16_t>(~(1 << kInitialRoot));
    }
    for (Index index = 0; index < replica_count_; ++index) {
      if (Replica& replica = state.replicas[index]; has_bit(fault.replica_mask, index)) {
        replica = {.slot = has_old_disk ? Slot() : replica.slot,
                   .version = state.version,
                   .is_caught_up = false,
                   .has_old_disk = has_old_disk || replica.has_old_disk};
        state.transfer = state.transfer.target == index ? Transfer() : state.transfer;
      }
    }
    if (is_fault_allowed(state)) {
      add_state(state, {has_old_disk ? "replicas {:03b} get old disks" : "replicas {:03b} restart",
                        fault.replica_mask});
    }
  }

  void merge_slot(const State& state, Slot& slot, const Slot& other) const {
    slot.root = choose_higher_root(state, slot.root, other.root);
    if (!has_rule(Rule::kCatchUpCarriesFence)) {
      return;
    }
    if (other.fence_epoch > slot.fence_epoch) {
      slot = {other.fence_epoch, other.fence_writer, slot.root};
    } else if (other.fence_epoch == slot.fence_epoch && other.fence_writer != slot.fence_writer &&
               has_rule(Rule::kMergeCancelsRivalFences)) {
      slot.fence_writer = kNoWriter;
    }
  }

  void expand_catch_up(const State& state, Index index) {
    for (Index version = state.replicas[index].version;
         version <= state.version && !state.transfer.is_pending; ++version) {
      State next = state;
      const Group& group = state.groups[version];
      std::ignore = learn_version(next, index, version);
      const bool is_caught_up = next.replicas[index].is_caught_up;
      if ((is_caught_up && !bounds_.has_merges) || !has_bit(group.get_active_mask(), index)) {
        continue;
      }
      if (!is_caught_up && group.in_sync_mask == 1 << index) {
        next.replicas[index].is_caught_up = true;
        add_state(next, {"replica {} has no source", index});
      }
      for (Index source = 0; source < replica_count_; ++source) {
        if (source != index &&
            has_bit(is_caught_up ? group.get_active_mask() : group.in_sync_mask, source)) {
          start_transfer(next, source, index);
        }
      }
    }
  }

  void start_transfer(State state, Index source, Index target) {
    if (!has_rule(Rule::kSourceRefusesOlderVersions) ||
        learn_version(state, source, state.replicas[target].version)) {
      state.transfer = {true, is_authoritative(state, source), source, target,
                        state.replicas[source].slot};
      if (bounds_.delays_catch_up) {
        add_state(state, {"replica {} reads replica {}", target, source});
      } else {
        finish_transfer(state);
      }
    }
  }

  void finish_transfer(State state) {
    const Transfer transfer = std::exchange(state.transfer, {});
    if (!transfer.is_pending) {
      return;
    }
    Replica& replica = state.replicas[transfer.target];
    merge_slot(state, replica.slot, transfer.slot);
    set_bit(replica.merged_mask, transfer.source);
    const int unmerged_mask =
        state.groups[replica.version].in_sync_mask & ~replica.merged_mask & ~(1 << transfer.target);
    if (!replica.is_caught_up && (transfer.is_authoritative || unmerged_mask == 0 ||
                                  !has_rule(Rule::kMergeEveryUnverifiedReplica))) {
      replica = {.slot = replica.slot, .version = replica.version};
    }
    add_state(state, {"replica {} merges replica {}", transfer.target, transfer.source});
  }

  const Bounds& bounds_;
  Index holder_count_;
  Index replica_count_;
  std::deque<Node> nodes_;
  std::uint32_t node_index_ = 0;
  absl::flat_hash_set<std::size_t> state_hashes_;
  SearchResult result_;
};

static_assert(std::has_unique_object_representations_v<State>, "a State is hashed as bytes");

}  // namespace

SearchResult search_states(const Bounds& bounds) { return Search(bounds).run_search(); }

}  // namespace twinblk::root_model
