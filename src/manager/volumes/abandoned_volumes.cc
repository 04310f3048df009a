#include "manager/volumes/abandoned_volumes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "backend/root/replica_calls.h"
#include "backend/root/root_slot.h"
#include "base/block_ranges.h"
#include "base/probe.h"
#include "manager/images/parent_chain.h"
#include "manager/placement/group_controller.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/volumes/root_leases.h"
#include "manager/volumes/volume_deletion.h"

namespace twinblk {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::minutes(1);
constexpr Duration kPassTimeout = std::chrono::minutes(10);

bool is_abandoned_id(const proto::ClusterRecord& cluster, std::uint64_t volume_id) {
  return volume_id >= cluster.first_volume_id() && volume_id < cluster.abandoned_end_id() &&
         !is_volume_id_allocated(cluster, volume_id);
}

// Returns the roots with an abandoned id, without the tombstones.
Future<Result<std::vector<proto::Root>>> list_abandoned_roots(const stripe::ReplicaCaller& caller,
                                                              const proto::ClusterRecord& cluster,
                                                              proto::RootReplicaAddress replica) {
  std::vector<proto::Root> roots;
  for (std::uint64_t last_id = 0; last_id < cluster.abandoned_end_id();) {
    const Result<proto::ListRootsResponse> page = co_await caller.list_slots(replica, last_id);
    CO_RETURN_IF_ERROR(page);
    if (!page->is_authoritative()) {
      co_return make_error(ErrorCode::kUnavailable, "drive_id={:x} has not caught up",
                           replica.drive_id());
    }
    for (const proto::RootSlot& slot : page->slots()) {
      last_id = slot.volume_id();
      if (is_abandoned_id(cluster, last_id) && stripe::has_root(slot)) {
        Result<proto::Root> root = stripe::decode_root(slot);
        CO_RETURN_IF_ERROR(root);
        if (!root->is_tombstone()) {
          roots.push_back(*std::move(root));
        }
      }
    }
    if (!page->has_more()) {
      break;
    }
  }
  co_return std::move(roots);
}

Future<Result<std::set<std::uint64_t>>> find_needed_ids(ManagerContext& context) {
  for (const auto& [name, image] : context.cache.get_image_table().get_images()) {
    if (image.source_volume_id() != 0 &&
        context.cache.find_volume(image.source_volume_id()) == nullptr) {
      co_return make_error(ErrorCode::kFailedPrecondition, "image {} has unknown ancestors", name);
    }
  }
  Result<std::set<std::uint64_t>> ids = co_await find_unlisted_ancestors(context);
  CO_RETURN_IF_ERROR(ids);
  // A volume that is not converted yet names its image alone.
  for (const auto& [volume_id, volume] : context.cache.get_volumes()) {
    ids->insert({volume_id, volume.image().id()});
  }
  co_return std::move(ids);
}

// An allocated id without a record is a deleted one.
void mark_id_allocated(proto::ClusterRecord& cluster, std::uint64_t volume_id) {
  const auto ranges = std::exchange(*cluster.mutable_skipped_ranges(), {});
  for (const proto::ClusterRecord::IdRange& range : ranges) {
    const BlockRange ids{range.first_id(), range.end_id() - range.first_id()};
    for (const BlockRange& part : subtract_ranges({ids}, {{volume_id, 1}})) {
      proto::ClusterRecord::IdRange& remainder = *cluster.add_skipped_ranges();
      remainder.set_first_id(part.first);
      remainder.set_end_id(part.get_end());
    }
  }
}

// It updates `cluster`, and fails if that has changed, as by a restore.
Future<Status> request_tombstone(ManagerContext& context, proto::ClusterRecord& cluster,
                                 const proto::Root& root, stripe::GroupId group_id) {
  proto::VolumeRecord record;
  record.set_id(root.volume_id());
  record.set_root_group_id(to_integer(group_id));
  record.set_deletion_phase(proto::VolumeRecord::UNREFERENCED);
  if (root.has_parent()) {
    *record.mutable_parent() = root.parent();
  }
  Transaction transaction;
  add_volume_deletion(record, context.store.get_history().generation.generation(), transaction);
  mark_id_allocated(cluster, record.id());
  add_conditional_write(transaction, std::string(kClusterKey), cluster);
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  cluster.set_revision(*revision);
  COUNT_PROBE("manager.abandoned_volume_deleted");
  spdlog::warn("volume_id={} is deleted, since an abandoned refusal did not list it", record.id());
  co_return Status();
}

Future<Status> delete_unneeded_roots(AdminServices& services, stripe::GroupDirectory& groups) {
  ManagerContext& context = services.context;
  const std::string key(kClusterKey);
  Result<proto::ClusterRecord> cluster =
      co_await context.records.read_record<proto::ClusterRecord>(key);
  CO_RETURN_IF_ERROR(cluster);
  // No later restore may return the refusal, whose lift would list the volumes again.
  Operation operation(services);
  Status status = co_await wait_for_durable_records(operation);
  CO_RETURN_IF_ERROR(status);
  status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(require_complete_metadata(context));
  const Result<std::set<std::uint64_t>> needed_ids = co_await find_needed_ids(context);
  CO_RETURN_IF_ERROR(needed_ids);
  co_await groups.read_current_groups();
  const stripe::ReplicaCaller caller{context.loop, context.rpc_client, groups};
  const std::vector<stripe::GroupId> group_ids = services.placement.get_table().list_root_groups();
  bool is_finished = !group_ids.empty();
  for (const stripe::GroupId group_id : group_ids) {
    const proto::StripeGroup* group = groups.find_group(group_id);
    const std::vector<proto::RootReplicaAddress> replicas =
        group != nullptr ? stripe::list_replicas(*group, {proto::GroupMember::IN_SYNC})
                         : std::vector<proto::RootReplicaAddress>();
    Result<std::vector<proto::Root>> roots = Status(ErrorCode::kUnavailable, "it has no replica");
    for (auto replica = replicas.begin(); !roots.is_ok() && replica != replicas.end(); ++replica) {
      roots = co_await list_abandoned_roots(caller, *cluster, *replica);
    }
    is_finished = is_finished && roots.is_ok() && roots->empty();
    for (std::size_t index = 0; roots.is_ok() && index < roots->size(); ++index) {
      if (!needed_ids->contains((*roots)[index].volume_id())) {
        status = co_await request_tombstone(context, *cluster, (*roots)[index], group_id);
        CO_RETURN_IF_ERROR(status);
      }
    }
  }
  if (is_finished) {
    cluster->clear_abandoned_end_id();
    cluster = co_await context.records.write_record(key, *cluster);
  }
  co_return cluster.get_status();
}

}  // namespace

Future<> delete_abandoned_volumes(AdminServices& services, stripe::GroupDirectory& groups) {
  ManagerContext& context = services.context;
  while (true) {
    co_await context.loop.sleep_for(kPollInterval);
    const auto cluster =
        parse_record<proto::ClusterRecord>(context.cache.get_entry(std::string(kClusterKey)));
    if (context.store.check_state().is_ok() && cluster.is_ok() &&
        cluster->abandoned_end_id() != 0) {
      const Status status = co_await limit_duration(context.loop, kPassTimeout,
                                                    delete_unneeded_roots(services, groups));
      spdlog::debug("deleting the abandoned volumes: {}", status);
      // Each creation of a volume changes the cluster's record.
      if (status.get_code() != ErrorCode::kConflict) {
        co_await context.loop.sleep_for(kRetryInterval);
      }
    }
  }
}

}  // namespace twinblk
