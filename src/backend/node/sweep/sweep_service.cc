#include "backend/node/sweep/sweep_service.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "backend/client/stripe_client.h"
#include "backend/node/sweep/tail_service.h"
#include "backend/node/sweep/tail_store.h"
#include "backend/root/deleted_volumes.h"
#include "backend/root/replica_calls.h"
#include "backend/root/root_client.h"
#include "backend/root/root_slot.h"
#include "backend/volume/checker/catalog.h"
#include "base/probe.h"
#include "base/synchronization.h"

namespace twinblk::stripe {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Each step is followed by a delay, so a larger cluster has longer passes at the same rate.
constexpr Duration kPassDelay = seconds(3);
constexpr Duration kDeletionPassDelay = seconds(1);
constexpr Duration kRootPageDelay = milliseconds(100);
constexpr Duration kUrgentRootPageDelay = milliseconds(5);
constexpr Duration kCheckpointDelay = milliseconds(20);
constexpr Duration kLiveStripeDelay = microseconds(4);
// A holder deletes its own garbage, so a later checkpoint of a swept epoch excludes only the units
// whose deletion this server has missed. Such sweeps take this much longer to reach every volume.
constexpr int kRoutineSweepSlowdown = 100;
constexpr Duration kMaxRoutineSweepInterval = std::chrono::days(30);
constexpr Duration kUnitDelay = microseconds(10);
constexpr Duration kStepTimeout = seconds(5);
constexpr Duration kCheckpointTimeout = seconds(60);
constexpr std::size_t kUnitPageSize = 256;
constexpr std::size_t kMaxCachedStripeCount = 1 << 19;

struct RootEvidence : DeletionEvidence {
  StripeId checkpoint_id;
  GroupId root_group_id{};  // That has the root. Zero for a confirmed tombstone.
};
using Evidence = std::shared_ptr<const RootEvidence>;

Evidence make_tombstone_evidence(VolumeId volume_id) {
  return std::make_shared<RootEvidence>(
      RootEvidence{{.volume_id = volume_id, .is_tombstone = true}, {}});
}

class SweepService final : public ExclusionChecker {
 public:
  SweepService(ServerContext& context, std::shared_ptr<RootReader> reader)
      : context_(context), reader_(std::move(reader)) {
    listing_task_ = list_roots_periodically();
    checkpoint_task_ = apply_checkpoints_periodically();
    deletion_task_ = apply_deletions_periodically();
  }

  Future<std::vector<StripeId>> find_excluded_stripes(std::vector<StripeId> stripe_ids) override {
    Verdicts verdicts = co_await check_stripes(stripe_ids, &SweepService::check_volume_exclusions);
    std::erase_if(stripe_ids, [&](const StripeId& id) { return !verdicts[id]; });
    co_return stripe_ids;
  }
  Future<std::map<StripeId, bool>> check_references(std::vector<StripeId> stripe_ids) override {
    return check_stripes(std::move(stripe_ids), &SweepService::check_volume_references);
  }

 private:
  struct Volume {
    GroupId root_group_id{};
    bool is_group_confirmed = false;  // By a manager.
    bool is_deleted = false;
    StripeId checkpoint_id;  // The anchored one of the latest listing, if any.
    // The checkpoint of the latest sweep, and the digest of the covered units that it kept.
    StripeId swept_checkpoint_id;
    Watermark swept_watermark;
    std::uint64_t swept_digest = 0;
    TimePoint routine_sweep_time;  // Before it, only the checkpoint of a new epoch is loaded.
  };

  // A stripe whose evidence is unreachable has no entry.
  using Verdicts = std::map<StripeId, bool>;
  // It takes stripes of one volume.
  using VolumeCheck = Future<Verdicts> (SweepService::*)(std::set<StripeId>);

  Future<Verdicts> check_stripes(std::vector<StripeId> stripe_ids, VolumeCheck check_volume) {
    Verdicts verdicts;
    std::map<VolumeId, std::set<StripeId>> ids_by_volume;
    for (const StripeId& id : stripe_ids) {
      ids_by_volume[id.volume_id].insert(id);
    }
    const TimePoint listing_deadline = context_.loop.get_time() + kStepTimeout;
    for (auto& [volume_id, ids] : ids_by_volume) {
      // Also after the deadline, which an earlier volume may use up in every check.
      if (!volumes_.contains(volume_id) && !has_deleted_range(volume_id)) {
        unlisted_volumes_.try_emplace(volume_id, context_.loop.get_time());
      }
      while (!volumes_.contains(volume_id) && !has_deleted_range(volume_id) &&
             context_.loop.get_time() < listing_deadline) {
        urgent_end_time_ = std::max(urgent_end_time_, listing_deadline);
        listing_requested_.notify_all();
        co_await context_.loop.sleep_for(kRootPageDelay);
      }
      Future<Verdicts> check = (this->*check_volume)(std::move(ids));
      Verdicts volume_verdicts = co_await check;
      verdicts.merge(volume_verdicts);
    }
    co_return verdicts;
  }

  Future<Verdicts> check_volume_exclusions(std::set<StripeId> ids) {
    const Result<Evidence> evidence = co_await read_evidence(ids.begin()->volume_id, kStepTimeout);
    if (!evidence.is_ok()) {
      co_return Verdicts();
    }
    Verdicts verdicts;
    for (const StripeId& id : ids) {
      verdicts[id] = (*evidence)->excludes_stripe(id);
    }
    co_return co_await erase_unconfirmed(std::move(verdicts), true, (*evidence)->root_group_id);
  }

  Future<Verdicts> check_volume_references(std::set<StripeId> ids) {
    const VolumeId volume_id = ids.begin()->volume_id;
    const GroupId group_id = find_root_group_id(volume_id);
    const Result<std::set<StripeId>> needed_ids = co_await list_needed_stripes(volume_id, group_id);
    if (const ErrorCode code = needed_ids.get_status().get_code();
        !needed_ids.is_ok() && code != ErrorCode::kCorruption && code != ErrorCode::kRefused) {
      co_return Verdicts();
    }
    Verdicts verdicts;
    for (const StripeId& id : ids) {
      verdicts[id] = !needed_ids.is_ok() || needed_ids->contains(id);
    }
    co_return co_await erase_unconfirmed(std::move(verdicts), false, group_id);
  }

  bool is_root_missing(VolumeId volume_id) const {
    const auto unlisted = unlisted_volumes_.find(volume_id);
    return unlisted != unlisted_volumes_.end() && unlisted->second < complete_listing_time_;
  }

  // It fails with kRefused if the root is lost, and with kCorruption if the map is.
  Future<Result<std::set<StripeId>>> list_needed_stripes(VolumeId volume_id, GroupId group_id) {
    if (is_root_missing(volume_id)) {
      co_return make_error(ErrorCode::kRefused, "volume_id={} has no root", volume_id);
    }
    const Result<proto::Root> root = co_await read_root(volume_id, group_id);
    CO_RETURN_IF_ERROR(root);
    co_return co_await limit_duration(context_.loop, kStepTimeout,
                                      reader_->list_needed_stripes(*root));
  }

  // The verdicts that equal `garbage_verdict` count only if a manager confirms the root's group.
  Future<Verdicts> erase_unconfirmed(Verdicts verdicts, bool garbage_verdict,
                                     GroupId root_group_id) {
    const auto is_garbage = [&](const auto& entry) { return entry.second == garbage_verdict; };
    if (std::ranges::any_of(verdicts, is_garbage)) {
      const Status status =
          co_await confirm_root_group(verdicts.begin()->first.volume_id, root_group_id);
      if (!status.is_ok()) {
        std::erase_if(verdicts, is_garbage);
      }
    }
    co_return verdicts;
  }

  GroupId find_root_group_id(VolumeId volume_id) const {
    const auto volume = volumes_.find(volume_id);
    return volume != volumes_.end() ? volume->second.root_group_id : GroupId{};
  }

  // A server can store a root of any volume in its own groups. Few volumes have anything to
  // exclude, so the managers are asked only then.
  Future<Status> confirm_root_group(VolumeId volume_id, GroupId group_id) {
    auto volume = volumes_.find(volume_id);
    if (group_id == GroupId{} || (volume != volumes_.end() && volume->second.is_group_confirmed &&
                                  volume->second.root_group_id == group_id)) {
      co_return Status();
    }
    const Result<GroupId> recorded_id = co_await fetch_root_group_id(context_, volume_id);
    if (!recorded_id.is_ok() || *recorded_id == GroupId{}) {
      co_return recorded_id.get_status();
    }
    if (volume = volumes_.find(volume_id); volume != volumes_.end()) {
      volume->second.root_group_id = *recorded_id;
      volume->second.is_group_confirmed = true;
    }
    if (*recorded_id != group_id) {
      co_return make_error(ErrorCode::kPermissionDenied,
                           "volume_id={} has root_group_id={:x}, not {:x}", volume_id, *recorded_id,
                           group_id);
    }
    co_return Status();
  }

  // The root groups themselves say where each volume's root is, which spares the managers.
  Future<> list_roots_periodically() {
    while (true) {
      const TimePoint start_time = context_.loop.get_time();
      std::set<GroupId> group_ids;
      for (const DriveId drive_id : context_.groups.list_drives()) {
        for (const GroupId group_id : context_.groups.list_groups_of_drive(drive_id)) {
          if (context_.groups.find_group(group_id)->kind() == proto::StripeGroup::ROOTS) {
            group_ids.insert(group_id);
          }
        }
        co_await context_.loop.yield_to_requests();
      }
      bool is_complete = !group_ids.empty();
      for (const GroupId group_id : group_ids) {
        const bool is_listed = co_await list_group_roots(group_id);
        is_complete &= is_listed;
      }
      complete_listing_time_ = is_complete ? start_time : complete_listing_time_;
      co_await wait_at_most(context_.loop, kPassDelay, listing_requested_.wait());
    }
  }

  // Any replica will do: an outdated or uncommitted root has weaker evidence, but none that is
  // false. Returns true if it has listed every root.
  Future<bool> list_group_roots(GroupId group_id) {
    const proto::StripeGroup* group = context_.groups.find_group(group_id);
    const std::vector<proto::RootReplicaAddress> replicas =
        list_replicas(group != nullptr ? *group : proto::StripeGroup::default_instance(),
                      {proto::GroupMember::IN_SYNC});
    if (replicas.empty()) {
      co_return false;
    }
    const proto::RootReplicaAddress& replica =
        replicas[context_.loop.generate_random() % replicas.size()];
    for (std::uint64_t after_volume_id = 0;;) {
      const bool is_urgent = context_.loop.get_time() < urgent_end_time_;
      const Duration delay = is_urgent ? kUrgentRootPageDelay : kRootPageDelay;
      co_await context_.loop.sleep_for(delay);
      Result<proto::ListRootsResponse> page = co_await limit_duration(
          context_.loop, kStepTimeout, caller_.list_slots(replica, after_volume_id));
      if (!page.is_ok()) {
        co_return false;
      }
      after_volume_id = page->has_more() ? page->slots().rbegin()->volume_id() : 0;
      co_await erase_unconfirmed_tombstones(context_, *page->mutable_slots());
      for (const proto::RootSlot& slot : page->slots()) {
        co_await apply_slot(group_id, slot);
      }
      if (!page->has_more()) {
        co_return true;
      }
    }
  }

  Future<> apply_slot(GroupId group_id, const proto::RootSlot& slot) {
    const Result<proto::Root> root = decode_root(slot);
    if (!root.is_ok()) {
      co_return;
    }
    const VolumeId volume_id{slot.volume_id()};
    unlisted_volumes_.erase(volume_id);
    Volume& volume = volumes_[volume_id];
    if (!volume.is_group_confirmed || volume.root_group_id == group_id) {
      volume.root_group_id = group_id;
      volume.checkpoint_id = decode_stripe_id(root->anchored_checkpoint().id());
    }
    volume.is_deleted |= is_committed_tombstone(*root);
    if (volume.is_deleted) {
      const Evidence evidence = make_tombstone_evidence(volume_id);
      std::ignore = co_await sweep_units(*evidence);
    }
  }

  bool has_deleted_range(VolumeId volume_id) const {
    return std::ranges::any_of(context_.drives, [volume_id](const auto& entry) {
      return is_volume_deleted(*entry.second, to_integer(volume_id));
    });
  }

  Future<> apply_deletions_periodically() {
    while (true) {
      co_await context_.loop.sleep_for(kDeletionPassDelay);
      for (const auto& [drive_id, drive] : context_.drives) {
        co_await apply_deletions(*drive);
      }
    }
  }

  // It alternates between the ranges and the units, so it does not visit every volume.
  Future<> apply_deletions(DriveStore& drive) {
    std::uint64_t volume_id = 0;
    for (std::size_t step_count = 1; drive.get_failure().is_ok(); ++step_count) {
      const std::optional<DeletedRange> range = find_deleted_range(drive, volume_id);
      const std::vector<UnitDescriptor> units =
          range ? drive.list_units({VolumeId{std::max(volume_id, range->first_id)}}, 1)
                : std::vector<UnitDescriptor>();
      if (units.empty()) {
        co_return;
      }
      volume_id = to_integer(units.front().stripe_id.volume_id);
      if (volume_id <= range->last_id) {
        const Evidence evidence = make_tombstone_evidence(VolumeId{volume_id++});
        std::ignore = co_await sweep_units(*evidence);
      }
      if (step_count % kUnitPageSize == 0) {
        co_await context_.loop.sleep_for(kUnitDelay * kUnitPageSize);
      }
    }
  }

  Future<> apply_checkpoints_periodically() {
    while (true) {
      co_await context_.loop.sleep_for(kPassDelay);
      for (auto entry = volumes_.begin(); entry != volumes_.end();) {
        auto& [volume_id, volume] = *entry;
        if (has_deleted_range(volume_id)) {
          entry = volumes_.erase(entry);
          continue;
        }
        if (!volume.is_deleted && volume.checkpoint_id != StripeId()) {
          co_await apply_checkpoint(volume_id, volume);
        }
        co_await context_.loop.yield_to_requests();
        ++entry;
      }
    }
  }

  Future<> apply_checkpoint(VolumeId volume_id, Volume& volume) {
    const bool is_swept = volume.swept_checkpoint_id == volume.checkpoint_id;
    if (!is_swept && volume.checkpoint_id.epoch == volume.swept_checkpoint_id.epoch &&
        context_.loop.get_time() < volume.routine_sweep_time) {
      co_return;
    }
    // A fenced writer or a repair may have stored excluded units since the sweep.
    const Watermark watermark = is_swept ? volume.swept_watermark : Watermark{kTombstoneEpoch};
    const std::uint64_t digest = co_await compute_digest(volume_id, watermark);
    if (digest == (is_swept ? volume.swept_digest : 0)) {
      co_return;
    }
    const Result<Evidence> evidence = co_await read_evidence(volume_id, kCheckpointTimeout);
    co_await context_.loop.sleep_for(kCheckpointDelay);
    if (!evidence.is_ok()) {
      co_return;
    }
    const Result<std::uint64_t> kept_digest = co_await sweep_units(**evidence);
    const Duration delay = kLiveStripeDelay * std::ssize((*evidence)->live_stripes);
    if (kept_digest.is_ok() && (*evidence)->watermark) {
      volume.routine_sweep_time =
          context_.loop.get_time() +
          std::min((kCheckpointDelay + delay) * kRoutineSweepSlowdown * std::ssize(volumes_),
                   kMaxRoutineSweepInterval);
      volume.swept_checkpoint_id = (*evidence)->checkpoint_id;
      volume.swept_watermark = *(*evidence)->watermark;
      volume.swept_digest = *kept_digest;
    }
    co_await context_.loop.sleep_for(delay);
  }

  Future<Result<proto::Root>> read_root(VolumeId volume_id, GroupId group_id) {
    if (group_id == GroupId{}) {
      co_return make_error(ErrorCode::kNotFound, "no root group lists volume_id={}", volume_id);
    }
    Result<proto::Root> root =
        co_await limit_duration(context_.loop, kStepTimeout,
                                read_root_without_keys(context_.loop, context_.rpc_client,
                                                       context_.groups, volume_id, group_id));
    CO_RETURN_IF_ERROR(root);
    root->set_is_tombstone(is_committed_tombstone(*root));
    if (root->is_tombstone()) {
      const bool is_confirmed = co_await confirm_deletion(context_, to_integer(volume_id));
      if (!is_confirmed) {
        co_return make_error(ErrorCode::kUnavailable,
                             "no manager confirms the deletion of volume_id={}", volume_id);
      }
    }
    co_return root;
  }

  Future<Result<Evidence>> read_evidence(VolumeId volume_id, Duration load_timeout) {
    if (const auto volume = volumes_.find(volume_id);
        (volume != volumes_.end() && volume->second.is_deleted) || has_deleted_range(volume_id)) {
      co_return make_tombstone_evidence(volume_id);
    }
    const GroupId group_id = find_root_group_id(volume_id);
    const Result<proto::Root> root = co_await read_root(volume_id, group_id);
    CO_RETURN_IF_ERROR(root);
    if (root->is_tombstone()) {
      co_return make_tombstone_evidence(volume_id);
    }
    const StripeId checkpoint_id = decode_stripe_id(root->anchored_checkpoint().id());
    if (const auto cached = cache_.find(volume_id);
        cached != cache_.end() && cached->second->checkpoint_id == checkpoint_id &&
        cached->second->root_group_id == group_id) {
      co_return cached->second;
    }
    Result<DeletionEvidence> loaded =
        co_await limit_duration(context_.loop, load_timeout, reader_->load_evidence(*root));
    CO_RETURN_IF_ERROR(loaded);
    COUNT_PROBE("stripe_sweep.evidence_loaded");
    loaded->volume_id = volume_id;
    const Evidence evidence =
        std::make_shared<RootEvidence>(RootEvidence{*std::move(loaded), checkpoint_id, group_id});
    cached_stripe_count_ += evidence->live_stripes.size() + 1;
    if (cached_stripe_count_ > kMaxCachedStripeCount) {
      cache_.clear();
      cached_stripe_count_ = evidence->live_stripes.size();
    }
    cache_[volume_id] = evidence;
    co_return evidence;
  }

  static bool is_committed_tombstone(const proto::Root& root) {
    return root.is_tombstone() && Epoch{root.epoch()} == kTombstoneEpoch;
  }

  // Returns the next units of the volume `after.volume_id`, and advances `after`.
  Future<std::vector<StripeId>> list_next_units(const DriveStore& drive, StripeId& after) {
    std::vector<StripeId> stripe_ids;
    for (const UnitDescriptor& unit : drive.list_units(after, kUnitPageSize)) {
      if (unit.stripe_id.volume_id == after.volume_id) {
        stripe_ids.push_back(unit.stripe_id);
      }
    }
    if (!stripe_ids.empty()) {
      after = stripe_ids.back();
      co_await context_.loop.sleep_for(kUnitDelay * std::ssize(stripe_ids));
    }
    co_return stripe_ids;
  }

  Future<std::uint64_t> compute_digest(VolumeId volume_id, Watermark watermark) {
    std::uint64_t digest = 0;
    for (const auto& [drive_id, drive] : context_.drives) {
      for (StripeId after{volume_id};;) {
        const std::vector<StripeId> stripe_ids = co_await list_next_units(*drive, after);
        if (stripe_ids.empty()) {
          break;
        }
        for (const StripeId& id : stripe_ids) {
          digest += watermark.covers_stripe(id) ? hash_stripe_id(id) : 0;
        }
      }
    }
    co_return digest;
  }

  // Returns the digest of the covered units that remain.
  Future<Result<std::uint64_t>> sweep_units(const RootEvidence& evidence) {
    std::uint64_t digest = 0;
    Status error;
    for (const auto& [drive_id, drive] : context_.drives) {
      for (StripeId after{evidence.volume_id};;) {
        std::vector<StripeId> stripe_ids = co_await list_next_units(*drive, after);
        if (stripe_ids.empty()) {
          break;
        }
        std::vector<StripeId> excluded_ids;
        for (const StripeId& id : stripe_ids) {
          if (evidence.excludes_stripe(id)) {
            excluded_ids.push_back(id);
          } else if (evidence.watermark && evidence.watermark->covers_stripe(id)) {
            digest += hash_stripe_id(id);
          }
        }
        if (!excluded_ids.empty()) {
          Status status = co_await confirm_root_group(evidence.volume_id, evidence.root_group_id);
          CO_RETURN_IF_ERROR(status);
          COUNT_PROBE("stripe_sweep.units_deleted");
          status = co_await limit_duration(context_.loop, kStepTimeout,
                                           drive->delete_units(std::move(excluded_ids)));
          if (!status.is_ok()) {
            error = status;
            break;
          }
        }
      }
    }
    CO_RETURN_IF_ERROR(error);
    co_return digest;
  }

  ServerContext& context_;
  ReplicaCaller caller_{context_.loop, context_.rpc_client, context_.groups, /*omits_keys=*/true};
  std::shared_ptr<RootReader> reader_;
  std::map<VolumeId, Volume> volumes_;  // Only apply_checkpoints_periodically() erases entries.
  absl::flat_hash_map<VolumeId, Evidence> cache_;
  std::size_t cached_stripe_count_ = 0;
  // When a stripe was first checked of each volume that no root group has listed.
  std::map<VolumeId, TimePoint> unlisted_volumes_;
  TimePoint complete_listing_time_;  // The start of the latest pass in which no call failed.
  TimePoint urgent_end_time_;        // Until then, check_stripes() waits for the listing.
  Condition listing_requested_;
  Future<> listing_task_;
  Future<> checkpoint_task_;
  Future<> deletion_task_;
};

class ClientRootReader final : public RootReader {
 public:
  explicit ClientRootReader(ServerContext& context)
      : context_(context), client_(context.loop, context.rpc_client, context.groups) {}

  Future<Result<DeletionEvidence>> load_evidence(proto::Root root) override {
    TailStore store(context_, client_, VolumeId{root.volume_id()});
    co_return co_await load_deletion_evidence(store, std::move(root));
  }

  Future<Result<std::set<StripeId>>> list_needed_stripes(proto::Root root) override {
    TailStore store(context_, client_, VolumeId{root.volume_id()});
    Result<Catalog> catalog = co_await load_catalog(store, std::move(root));
    CO_RETURN_IF_ERROR(catalog);
    co_return std::move(catalog->needed_ids);
  }

 private:
  ServerContext& context_;
  StripeClient client_;
  TailService tail_service_{context_, client_};  // For the other servers' sweeps.
};

}  // namespace

std::unique_ptr<ExclusionChecker> start_sweep_service(ServerContext& context) {
  return start_sweep_service(context, std::make_shared<ClientRootReader>(context));
}

std::unique_ptr<ExclusionChecker> start_sweep_service(ServerContext& context,
                                                      std::shared_ptr<RootReader> reader) {
  return std::make_unique<SweepService>(context, std::move(reader));
}

}  // namespace twinblk::stripe
