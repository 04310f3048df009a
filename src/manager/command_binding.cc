#include "manager/command_binding.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "base/checksum.h"
#include "manager/snapshots/snapshot_records.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

// These bound the tombstones' size in etcd. Evicting one can only reject a creation that is older
// than all of its bucket's tombstones.
constexpr std::uint32_t kBucketCount = 1024;
constexpr int kMaxBucketTombstoneCount = 4;

std::string make_tombstone_key(const std::string& key) {
  return fmt::format("tombstones/{:03x}",
                     compute_crc32c(std::as_bytes(std::span(key))) % kBucketCount);
}

}  // namespace

Future<Result<admin::v1::CommandBinding>> try_bind_command(
    Operation& operation, const admin::v1::BindCommandRequest& request) {
  MetadataCache& cache = operation.context.cache;
  if (request.ended_command_id() != 0) {
    Transaction fence{.mutations = {{make_command_fence_key(request.ended_command_id()), "1"}}};
    const Result<Revision> revision = co_await operation.context.records.commit(std::move(fence));
    CO_RETURN_IF_ERROR(revision);
  }
  const Status status = co_await cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  admin::v1::CommandBinding binding;
  binding.set_command_id(operation.id);
  binding.set_revision(cache.get_revision());
  binding.set_fence_revision(cache.get_entry_revision(make_command_fence_key(operation.id)));
  binding.set_metadata_generation(operation.context.store.get_history().generation.generation());
  // Only the commands that use the cluster record fail if it is unreadable.
  if (const auto cluster =
          parse_record<proto::ClusterRecord>(cache.get_entry(std::string(kClusterKey)));
      cluster.is_ok()) {
    binding.set_next_volume_id(cluster->next_volume_id());
    binding.set_abandon_count(cluster->abandon_count());
  }
  if (const auto name = cache.get_names().find(request.volume_name());
      name != cache.get_names().end()) {
    binding.set_volume_id(name->second.volume_id());
  }
  if (const proto::VolumeRecord* volume = cache.find_volume(binding.volume_id())) {
    binding.set_attachment_generation(volume->attachment().generation());
    binding.set_migration_id(volume->migration().id());
    binding.set_is_migration_aborted(volume->migration().phase() == proto::Migration::ABORTED);
    binding.set_update_command_id(volume->update_command_id());
  }
  const auto& images = cache.get_image_table().get_images();
  if (const auto image = images.find(request.image_name()); image != images.end()) {
    binding.set_image_request_id(image->second.request_id());
  }
  if (const proto::NodeRecord* node = cache.find_node(request.node_name())) {
    binding.set_node_command_id(node->command_id());
  }
  binding.set_revocation_revision(cache.get_entry_revision(kRevocationsKey));
  bind_snapshot(cache, request, binding);
  co_return binding;
}

Future<Result<admin::v1::CommandBinding>> bind_restore(ManagerContext& context) {
  const Result<MetadataHistory> history = co_await context.store.read_history();
  if (!history.is_ok()) {
    co_return make_error(ErrorCode::kUnavailable, "cannot read etcd: {}", history.get_status());
  }
  admin::v1::CommandBinding binding;
  binding.set_metadata_generation(history->generation.generation());
  co_return binding;
}

Future<Result<Revision>> commit_deletion(ManagerContext& context, std::string key, std::uint64_t id,
                                         Transaction transaction) {
  const std::string bucket_key = make_tombstone_key(key);
  auto bucket = co_await context.records.read_record<proto::TombstoneRecord>(bucket_key);
  CO_RETURN_IF_ERROR(bucket);
  auto& tombstones = *bucket->mutable_tombstones();
  if (tombstones.size() >= kMaxBucketTombstoneCount) {
    bucket->set_max_evicted_id(std::max(bucket->max_evicted_id(), tombstones.begin()->id()));
    tombstones.erase(tombstones.begin());
  }
  proto::TombstoneRecord::Tombstone& tombstone = *tombstones.Add();
  tombstone.set_key(std::move(key));
  tombstone.set_id(id);
  add_conditional_write(transaction, bucket_key, *bucket);
  co_return co_await context.records.commit(std::move(transaction));
}

Future<Result<Transaction>> check_tombstones(Operation& operation, std::string key) {
  Transaction transaction;
  if (!operation.binding) {
    co_return transaction;
  }
  const std::string bucket_key = make_tombstone_key(key);
  const auto bucket =
      co_await operation.context.records.read_record<proto::TombstoneRecord>(bucket_key);
  CO_RETURN_IF_ERROR(bucket);
  std::uint64_t max_deleted_id = bucket->max_evicted_id();
  for (const proto::TombstoneRecord::Tombstone& tombstone : bucket->tombstones()) {
    if (tombstone.key() == key) {
      max_deleted_id = std::max(max_deleted_id, tombstone.id());
    }
  }
  if (max_deleted_id != 0 && max_deleted_id >= operation.binding->next_volume_id()) {
    co_return operation.make_superseded_error(
        fmt::format("may have deleted {}; repeat the command to create it again", key));
  }
  transaction.comparisons.push_back({bucket_key, bucket->revision()});
  co_return transaction;
}

void mark_update(const ManagerContext& context, std::string update_key, Transaction& transaction) {
  if (const MetadataHistory& history = context.store.get_history();
      history.generation.is_unverified()) {
    transaction.mutations.push_back({std::move(update_key), std::to_string(history.revision)});
  }
}

void mark_deleted_name(const ManagerContext& context, const std::string& key,
                       Transaction& transaction) {
  mark_update(context, make_deleted_name_key(key), transaction);
}

Future<Status> validate_absence(ManagerContext& context, std::string key) {
  if (!context.store.get_history().generation.is_unverified()) {
    co_return Status();
  }
  Transaction transaction{.comparisons = {{key, context.cache.get_entry_revision(key)}}};
  mark_deleted_name(context, key, transaction);
  MetadataCache& cache = context.cache;
  const Status status = co_await cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const auto bucket =
      parse_record<proto::TombstoneRecord>(cache.get_entry(make_tombstone_key(key)));
  CO_RETURN_IF_ERROR(bucket);
  const bool is_repeated =
      bucket->revision() > cache.get_entry_revision(kGenerationKey) &&
      std::ranges::count(bucket->tombstones(), key, &proto::TombstoneRecord::Tombstone::key) > 0;
  const bool were_refusals_deleted =
      cache.get_entry_revision(kDeletionKey) != 0 &&
      std::ranges::none_of(std::views::values(cache.get_volumes()), is_unverified);
  if (is_repeated) {
    co_return Status();
  }
  if (were_refusals_deleted) {
    const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
    co_return revision.get_status();
  }
  co_return make_error(ErrorCode::kRefused,
                       "the metadata has no {}, but it was restored without a proof that it is "
                       "complete, so nothing was deleted. Repeat the command if a later `twinblk "
                       "metadata restore` lists that name",
                       key);
}

}  // namespace twinblk
