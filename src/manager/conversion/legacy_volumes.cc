#include "manager/conversion/legacy_volumes.h"

#include <algorithm>
#include <deque>

#include "backend/conversion/freeze_record.h"
#include "backend/root/root_client.h"
#include "manager/images/clone_creation.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_deletion.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/generation.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

using Reference = proto::SnapshotReference;

// A batch number was a committed sequence, followed by a counter with this many bits.
constexpr unsigned kBatchCounterBits = 20;
// It paces the copy of an image.
constexpr std::uint64_t kImagePaidIops = 10'000;

bool lacks_image_volume(const proto::ImageRecord& record, const proto::FreezeRecord& freeze) {
  return !record.is_snapshot() && record.image().id() < freeze.end_object_id() &&
         record.source_volume_id() != record.image().id();
}

Future<Status> commit_transaction(ManagerContext& context, Transaction transaction) {
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  co_return revision.get_status();
}

std::unique_ptr<stripe::RootRegister> open_root_register(ManagerContext& context,
                                                         std::uint64_t volume_id,
                                                         stripe::GroupId group_id) {
  return stripe::create_root_register(context.loop, context.rpc_client,
                                      context.volume_roots->get_groups(), VolumeId{volume_id},
                                      group_id);
}

// A restore may have replaced a converted record by an older one. A second root's checkpoint would
// then make the servers delete the first one's stripes. Returns true if `volume` had a root.
Future<Result<bool>> adopt_existing_root(ManagerContext& context, proto::VolumeRecord& volume) {
  if (context.store.get_history().generation.generation() == 0) {
    co_return false;
  }
  const std::vector<stripe::GroupId> group_ids =
      context.volume_roots->get_controller().get_table().list_root_groups();
  for (const stripe::GroupId group_id : group_ids) {
    const auto root_register = open_root_register(context, volume.id(), group_id);
    const Result<proto::Root> root = co_await root_register->read_root();
    if (root.get_status().get_code() == ErrorCode::kRefused) {
      continue;
    }
    CO_RETURN_IF_ERROR(root);
    volume.set_root_group_id(to_integer(group_id));
    encode_root_anchor(stripe::get_root_version(*root), volume);
    volume.set_may_have_references(volume.may_have_references() || root->snapshot_count() > 0);
    if (!root->keys().empty()) {
      volume.set_master_key_id(root->keys(0).master_key_id());
    }
    volume.clear_legacy_layer();
    volume.clear_parent();
    if (root->has_legacy_layer()) {
      *volume.mutable_legacy_layer() = root->legacy_layer();
    }
    if (root->has_parent()) {
      *volume.mutable_parent() = root->parent();
    } else {
      volume.clear_image();
    }
    co_return true;
  }
  co_return false;
}

std::uint64_t count_legacy_blocks(const proto::FreezeRecord& freeze,
                                  const proto::VolumeRecord& volume, const FrozenObject& object) {
  // A lift has returned the record, and the conversion ends only when no object has a chunk.
  if (freeze.is_finished()) {
    return 0;
  }
  // The volume may have grown since an unverified record was written.
  return std::max(divide_rounding_up(volume.size_bytes(), kBlockSize),
                  is_unverified(volume) ? object.data_end_block : 0);
}

Status set_lower_layers(const MetadataCache& cache, std::uint64_t legacy_block_count,
                        proto::VolumeRecord& volume) {
  volume.mutable_legacy_layer()->set_object_id(volume.id());
  volume.mutable_legacy_layer()->set_block_count(legacy_block_count);
  if (!volume.has_image()) {
    return {};
  }
  const proto::VolumeRecord* image = cache.find_volume(volume.image().id());
  if (image == nullptr || image->deletion_phase() == proto::VolumeRecord::NOT_DELETED) {
    return make_error(ErrorCode::kTimeout, "image {} has no snapshot yet", volume.image().name());
  }
  *volume.mutable_parent() = make_parent(*image, image->id(), image->size_bytes());
  volume.mutable_parent()->clear_is_incomplete();
  return {};
}

// The record is stored before the root, so that all managers create that in the same group.
Future<Status> assign_legacy_layer(Operation& operation, proto::VolumeRecord volume,
                                   std::uint64_t legacy_block_count, Transaction transaction) {
  CO_RETURN_IF_ERROR(assign_root_group(operation, volume));
  const Result<bool> has_root = co_await adopt_existing_root(operation.context, volume);
  CO_RETURN_IF_ERROR(has_root);
  if (!*has_root) {
    CO_RETURN_IF_ERROR(set_lower_layers(operation.context.cache, legacy_block_count, volume));
  }
  add_conditional_write(transaction, make_volume_key(volume.id()), volume);
  co_return co_await commit_transaction(operation.context, std::move(transaction));
}

Future<Status> create_converted_root(Operation& operation, proto::VolumeRecord volume,
                                     conversion::BlockVersion latest_version) {
  ManagerContext& context = operation.context;
  // A rolled-back etcd may have chosen a second group for a volume that has a root.
  Status status = co_await operation.confirm_allocation();
  CO_RETURN_IF_ERROR(status);
  proto::Root root;
  *root.mutable_legacy_layer() = volume.legacy_layer();
  if (volume.has_parent()) {
    *root.mutable_parent() = volume.parent();
  }
  root.set_destaged_sequence(volume.trim_sequence());
  root.set_acknowledged_sequence(volume.trim_sequence());
  root.set_has_inherited_sequence(true);
  // I9: a log that ends before the record that the chunks show as committed was rolled back.
  if (const proto::Fragment* open = find_open_fragment(volume);
      open != nullptr && open->lease_epoch() == latest_version.epoch) {
    root.set_acknowledged_sequence(
        std::max(volume.trim_sequence(), latest_version.batch_number >> kBatchCounterBits));
  }
  const auto root_register =
      open_root_register(context, volume.id(), stripe::GroupId{volume.root_group_id()});
  status = co_await root_register->create_root(root);
  CO_RETURN_IF_ERROR(status);
  encode_root_anchor(stripe::kCreatedRootVersion, volume);
  Transaction transaction;
  add_conditional_write(transaction, make_volume_key(volume.id()), volume);
  co_return co_await commit_transaction(context, std::move(transaction));
}

// Returns null if the image has no record any more. A lift may have renamed it.
const proto::ImageRecord* find_image_record(const MetadataCache& cache,
                                            const proto::ImageReference& image) {
  const auto& images = cache.get_image_table().get_images();
  const auto entry = std::ranges::find(images, image.id(),
                                       [](const auto& next) { return next.second.image().id(); });
  return entry != images.end() ? &entry->second : nullptr;
}

Future<Status> insert_image_volume(Operation& operation, const proto::FreezeRecord& freeze,
                                   const proto::ImageReference& image) {
  Transaction transaction;
  transaction.mutations.push_back({make_pending_image_key(image.id()), image.SerializeAsString()});
  if (const proto::ImageRecord* stored = find_image_record(operation.context.cache, image)) {
    proto::ImageRecord record = *stored;
    record.set_source_volume_id(image.id());
    add_conditional_write(transaction, make_image_key(stored->image().name()), std::move(record));
  }
  // A restore has kept the volume beside an older record of the image.
  if (const proto::VolumeRecord* stored = operation.context.cache.find_volume(image.id())) {
    transaction.comparisons.push_back({make_volume_key(image.id()), stored->revision()});
    return commit_transaction(operation.context, std::move(transaction));
  }
  proto::VolumeRecord volume;
  volume.set_id(image.id());
  volume.set_name(image.name());
  volume.set_size_bytes(image.size_bytes());
  volume.set_paid_iops(kImagePaidIops);
  volume.set_weight(kImagePaidIops);
  volume.set_epoch(
      get_generation_base(operation.context.store.get_history().generation.generation()));
  volume.set_may_have_references(true);
  volume.mutable_legacy_layer()->set_stripe_exponents(image.stripe_exponents());
  const std::uint64_t block_count = count_legacy_blocks(freeze, volume, {});
  return assign_legacy_layer(operation, std::move(volume), block_count, std::move(transaction));
}

// Only a root that adopt_existing_root() has found can be a tombstone.
Future<Status> change_unless_deleted(Operation& operation, std::uint64_t volume_id,
                                     proto::RootChanges changes) {
  const Result<proto::VolumeRecord> volume =
      co_await operation.context.records.read_volume(volume_id);
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(require_converted_root(operation.context, *volume));
  const auto root_register =
      open_root_register(operation.context, volume_id, stripe::GroupId{volume->root_group_id()});
  const Result<proto::Root> root = co_await root_register->read_root();
  if (!root.is_ok() || root->is_tombstone()) {
    co_return root.get_status();
  }
  // A restore has made the image pending again. Its snapshot exists, or is gone for good.
  if (is_hidden(*volume)) {
    changes.clear_added_snapshot_ids();
  }
  auto change = change_root(operation, volume_id, std::move(changes));
  const Result<proto::SnapshotCatalog> catalog = co_await change;
  if (is_hidden(*volume) && catalog.get_status().get_code() == ErrorCode::kNotFound) {
    co_return Status();
  }
  co_return catalog.get_status();
}

// The volume is hidden only after all clones have their references, which keep its snapshot.
Future<Status> complete_image(Operation& operation, KeyValue pending) {
  ManagerContext& context = operation.context;
  proto::ImageReference image;
  if (!image.ParseFromString(pending.value.value_or(""))) {
    co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", pending.key);
  }
  proto::RootChanges changes;
  changes.add_added_snapshot_ids(image.id());
  const auto set_reference = [&image](Reference* reference, Reference::Kind kind,
                                      std::uint64_t owner_id) {
    reference->set_snapshot_id(image.id());
    reference->set_kind(kind);
    reference->set_owner_id(owner_id);
  };
  const proto::ImageRecord* record = find_image_record(context.cache, image);
  set_reference(
      record != nullptr ? changes.add_added_references() : changes.add_removed_references(),
      Reference::IMAGE, image.id());
  for (const auto& [volume_id, volume] : context.cache.get_volumes()) {
    if (volume.image().id() == image.id() && volume.root_group_id() == 0) {
      set_reference(changes.add_added_references(), Reference::CLONE, volume_id);
    }
  }
  const std::string image_key =
      make_image_key((record != nullptr ? record->image() : image).name());
  Transaction transaction;
  transaction.comparisons.push_back({image_key, context.cache.get_entry_revision(image_key)});
  transaction.comparisons.push_back({pending.key, pending.revision});
  transaction.mutations.push_back({pending.key, std::nullopt});
  // A restore has kept the key of an image whose volume was collected.
  if (context.cache.get_entry_revision(make_volume_key(image.id())) == 0) {
    transaction.comparisons.push_back({make_volume_key(image.id()), 0});
    co_return co_await commit_transaction(context, std::move(transaction));
  }
  Future<Status> change = change_unless_deleted(operation, image.id(), std::move(changes));
  const Status status = co_await change;
  CO_RETURN_IF_ERROR(status);
  const Result<proto::VolumeRecord> volume = co_await context.records.read_volume(image.id());
  CO_RETURN_IF_ERROR(volume);
  add_volume_deletion(*volume, context.store.get_history().generation.generation(), transaction);
  co_return co_await commit_transaction(context, std::move(transaction));
}

// Returns the images that do not name their volume yet, by id.
std::map<std::uint64_t, proto::ImageReference> list_unadopted_images(
    const MetadataCache& cache, const proto::FreezeRecord& freeze, const FrozenObjects& objects) {
  std::map<std::uint64_t, proto::ImageReference> images;
  for (const auto& [name, record] : cache.get_image_table().get_images()) {
    if (lacks_image_volume(record, freeze)) {
      images[record.image().id()] = record.image();
    }
  }
  for (const auto& [volume_id, object] : objects) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    if (volume != nullptr && volume->has_image() &&
        cache.find_volume(volume->image().id()) == nullptr) {
      images[volume->image().id()] = volume->image();
    }
  }
  return images;
}

// Its build ended with its lease, and a repeated command starts a new one.
Future<Status> delete_unbuilt_image(ManagerContext& context, const std::string& name) {
  const std::string key = make_image_key(name);
  return commit_transaction(context, {.comparisons = {{key, context.cache.get_entry_revision(key)}},
                                      .mutations = {{key, std::nullopt}}});
}

}  // namespace

Status require_converted_root(const ManagerContext& context, const proto::VolumeRecord& volume) {
  if (context.volume_roots != nullptr && lacks_converted_root(volume)) {
    return make_error(
        ErrorCode::kTimeout,
        "the conversion to stripes has not given volume {} its root; see `twinblk status`",
        volume.name());
  }
  return {};
}

Future<Status> require_converted_image(ManagerContext& context, proto::ImageRecord record) {
  if (record.revision() == 0 || record.is_snapshot()) {
    co_return Status();
  }
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const MetadataCache& cache = context.cache;
  if (cache.get_entry_revision(conversion::kChunkPlacementKey) == 0) {
    co_return Status();
  }
  const auto freeze =
      parse_record<proto::FreezeRecord>(cache.get_entry(conversion::kFreezeRecordKey));
  CO_RETURN_IF_ERROR(freeze);
  if (freeze->revision() == 0 || lacks_image_volume(record, *freeze) ||
      cache.get_entry_revision(make_pending_image_key(record.image().id())) != 0) {
    co_return make_error(
        ErrorCode::kTimeout,
        "the conversion to stripes has not given image {} its snapshot; see `twinblk status`",
        record.image().name());
  }
  co_return Status();
}

Status require_referenced_clones(const ManagerContext& context, const proto::ImageRecord& record) {
  const std::uint64_t image_id = record.image().id();
  const auto is_unconverted_clone = [image_id](const auto& entry) {
    return entry.second.image().id() == image_id && lacks_converted_root(entry.second);
  };
  if (record.source_volume_id() == image_id &&
      (!require_complete_metadata(context).is_ok() ||
       std::ranges::any_of(context.cache.get_volumes(), is_unconverted_clone))) {
    return make_error(ErrorCode::kTimeout, "image {} may have an unconverted clone",
                      record.image().name());
  }
  return {};
}

bool awaits_image(const MetadataCache& cache, const proto::VolumeRecord& volume) {
  return volume.has_image() &&
         cache.get_entry_revision(make_pending_image_key(volume.image().id())) != 0;
}

Future<Result<bool>> adopt_legacy_objects(AdminServices& services,
                                          const proto::FreezeRecord& freeze,
                                          FrozenObjects objects) {
  ManagerContext& context = services.context;
  const MetadataCache& cache = context.cache;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  std::deque<Operation> operations;
  std::vector<Future<Status>> steps;
  const auto images = list_unadopted_images(cache, freeze, objects);
  steps.reserve(images.size() + objects.size());
  for (const auto& [image_id, image] : images) {
    steps.push_back(image.size_bytes() == 0
                        ? delete_unbuilt_image(context, image.name())
                        : insert_image_volume(operations.emplace_back(services), freeze, image));
  }
  for (KeyValue& entry : context.store.get_replica().list_entries(kPendingImageKeyPrefix)) {
    steps.push_back(complete_image(operations.emplace_back(services), std::move(entry)));
  }
  for (const auto& [volume_id, object] : objects) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    if (volume == nullptr || !lacks_converted_root(*volume) || awaits_image(cache, *volume) ||
        images.contains(volume->image().id())) {
      continue;
    }
    Operation& operation = operations.emplace_back(services);
    const std::uint64_t block_count = count_legacy_blocks(freeze, *volume, object);
    steps.push_back(volume->root_group_id() != 0
                        ? create_converted_root(operation, *volume, object.latest_version)
                        : assign_legacy_layer(operation, *volume, block_count, {}));
  }
  Status first_error;
  for (Future<Status>& step : steps) {
    const Status error = co_await step;
    first_error = first_error.is_ok() ? error : first_error;
  }
  CO_RETURN_IF_ERROR(first_error);
  co_return !steps.empty();
}

}  // namespace twinblk
