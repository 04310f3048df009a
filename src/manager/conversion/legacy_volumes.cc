#include "manager/conversion/legacy_volumes.h"

#include <algorithm>
#include <deque>

#include "backend/root/root_client.h"
#include "manager/images/clone_creation.h"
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

// The key of each image whose volume is not hidden yet holds its proto::ImageReference.
constexpr const char* kPendingImageKeyPrefix = "conversion/images/";

std::string make_pending_image_key(std::uint64_t image_id) {
  return fmt::format("{}{:016x}", kPendingImageKeyPrefix, image_id);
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
  if (!context.store.get_history().generation.is_unverified()) {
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
    volume.clear_legacy_layer();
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

Status set_lower_layers(const MetadataCache& cache, proto::VolumeRecord& volume) {
  volume.mutable_legacy_layer()->set_object_id(volume.id());
  volume.mutable_legacy_layer()->set_block_count(
      divide_rounding_up(volume.size_bytes(), kBlockSize));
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
                                   Transaction transaction) {
  CO_RETURN_IF_ERROR(assign_root_group(operation, volume));
  const Result<bool> has_root = co_await adopt_existing_root(operation.context, volume);
  CO_RETURN_IF_ERROR(has_root);
  if (!*has_root) {
    CO_RETURN_IF_ERROR(set_lower_layers(operation.context.cache, volume));
  }
  add_conditional_write(transaction, make_volume_key(volume.id()), volume);
  co_return co_await commit_transaction(operation.context, std::move(transaction));
}

Future<Status> create_converted_root(ManagerContext& context, proto::VolumeRecord volume,
                                     conversion::BlockVersion latest_version) {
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
  const Status status = co_await root_register->create_root(root);
  CO_RETURN_IF_ERROR(status);
  encode_root_anchor(stripe::kCreatedRootVersion, volume);
  Transaction transaction;
  add_conditional_write(transaction, make_volume_key(volume.id()), volume);
  co_return co_await commit_transaction(context, std::move(transaction));
}

// Returns null if the image has no record any more.
const proto::ImageRecord* find_image_record(const MetadataCache& cache,
                                            const proto::ImageReference& image) {
  const auto& images = cache.get_image_table().get_images();
  const auto entry = images.find(image.name());
  return entry != images.end() && entry->second.image().id() == image.id() ? &entry->second
                                                                           : nullptr;
}

Future<Status> insert_image_volume(Operation& operation, const proto::ImageReference& image) {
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
  Transaction transaction;
  transaction.mutations.push_back({make_pending_image_key(image.id()), image.SerializeAsString()});
  if (const proto::ImageRecord* stored = find_image_record(operation.context.cache, image)) {
    proto::ImageRecord record = *stored;
    record.set_source_volume_id(image.id());
    add_conditional_write(transaction, make_image_key(image.name()), std::move(record));
  }
  return assign_legacy_layer(operation, std::move(volume), std::move(transaction));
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
  auto change = change_root(operation, volume_id, std::move(changes));
  const Result<proto::SnapshotCatalog> catalog = co_await change;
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
  set_reference(find_image_record(context.cache, image) != nullptr
                    ? changes.add_added_references()
                    : changes.add_removed_references(),
                Reference::IMAGE, image.id());
  for (const auto& [volume_id, volume] : context.cache.get_volumes()) {
    if (volume.image().id() == image.id() && volume.root_group_id() == 0) {
      set_reference(changes.add_added_references(), Reference::CLONE, volume_id);
    }
  }
  const std::string image_key = make_image_key(image.name());
  Transaction transaction;
  transaction.comparisons.push_back({image_key, context.cache.get_entry_revision(image_key)});
  transaction.comparisons.push_back({pending.key, pending.revision});
  transaction.mutations.push_back({pending.key, std::nullopt});
  Future<Status> change = change_unless_deleted(operation, image.id(), std::move(changes));
  const Status status = co_await change;
  CO_RETURN_IF_ERROR(status);
  const Result<proto::VolumeRecord> volume = co_await context.records.read_volume(image.id());
  CO_RETURN_IF_ERROR(volume);
  add_volume_deletion(*volume, context.store.get_history().generation.generation(), transaction);
  co_return co_await commit_transaction(context, std::move(transaction));
}

// Returns the images that have no volume yet, by id.
std::map<std::uint64_t, proto::ImageReference> list_unadopted_images(
    const MetadataCache& cache, std::uint64_t end_object_id, const LatestVersions& versions) {
  std::map<std::uint64_t, proto::ImageReference> images;
  for (const auto& [name, record] : cache.get_image_table().get_images()) {
    if (record.image().id() < end_object_id && record.source_volume_id() != record.image().id()) {
      images[record.image().id()] = record.image();
    }
  }
  for (const auto& [volume_id, version] : versions) {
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

bool awaits_image(const MetadataCache& cache, const proto::VolumeRecord& volume) {
  return volume.has_image() &&
         cache.get_entry_revision(make_pending_image_key(volume.image().id())) != 0;
}

Future<Status> adopt_legacy_objects(AdminServices& services, std::uint64_t end_object_id,
                                    LatestVersions versions) {
  ManagerContext& context = services.context;
  const MetadataCache& cache = context.cache;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  std::deque<Operation> operations;
  std::vector<Future<Status>> steps;
  const auto images = list_unadopted_images(cache, end_object_id, versions);
  steps.reserve(images.size() + versions.size());
  for (const auto& [image_id, image] : images) {
    steps.push_back(image.size_bytes() == 0
                        ? delete_unbuilt_image(context, image.name())
                        : insert_image_volume(operations.emplace_back(services), image));
  }
  for (KeyValue& entry : context.store.get_replica().list_entries(kPendingImageKeyPrefix)) {
    steps.push_back(complete_image(operations.emplace_back(services), std::move(entry)));
  }
  for (const auto& [volume_id, version] : versions) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    if (volume == nullptr || !lacks_converted_root(*volume)) {
      continue;
    }
    steps.push_back(volume->root_group_id() != 0
                        ? create_converted_root(context, *volume, version)
                        : assign_legacy_layer(operations.emplace_back(services), *volume, {}));
  }
  Status first_error;
  for (Future<Status>& step : steps) {
    const Status error = co_await step;
    first_error = first_error.is_ok() ? error : first_error;
  }
  co_return first_error;
}

}  // namespace twinblk
