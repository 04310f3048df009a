#include "manager/images/image_catalog.h"

#include <algorithm>
#include <map>
#include <utility>

#include "manager/command_binding.h"
#include "manager/conversion/legacy_volumes.h"
#include "manager/images/snapshot_references.h"
#include "manager/store/image_table.h"

namespace twinblk {
namespace {

constexpr int kPageSize = 1000;

// Returns zero for a volume that is no clone of an image, or is deleted.
std::uint64_t get_image_id(const proto::VolumeRecord& volume) {
  return volume.deletion_phase() == proto::VolumeRecord::NOT_DELETED ? volume.image().id() : 0;
}

}  // namespace

Future<Result<proto::ImageRecord>> read_image(ManagerContext& context, std::string name) {
  CO_RETURN_IF_ERROR(validate_name("image", name));
  auto record = co_await context.records.read_record<proto::ImageRecord>(make_image_key(name));
  CO_RETURN_IF_ERROR(record);
  const Status status = co_await require_converted_image(context, *record);
  CO_RETURN_IF_ERROR(status);
  co_return std::move(record);
}

Future<Result<Revision>> delete_image_record(Operation& operation,
                                             const proto::ImageRecord& record) {
  const std::string key = make_image_key(record.image().name());
  Transaction transaction;
  transaction.comparisons.push_back({key, record.revision()});
  transaction.mutations.push_back({key, std::nullopt});
  operation.add_fence_comparison(transaction);
  add_image_release(record, transaction);
  // A refusal makes every image incomplete.
  if (!record.is_complete()) {
    mark_deleted_name(operation.context, key, transaction);
  }
  return commit_deletion(operation.context, key, record.image().id(), std::move(transaction));
}

admin::v1::Image describe_image(const proto::ImageRecord& record, std::uint64_t clone_count) {
  admin::v1::Image image;
  image.set_name(record.image().name());
  image.set_id(record.image().id());
  image.set_state(record.is_complete() ? "ready" : "incomplete");
  image.set_size_bytes(record.image().size_bytes());
  image.set_data_bytes(record.data_bytes());
  image.set_source_volume(record.source_name());
  image.set_clone_count(clone_count);
  return image;
}

std::uint64_t count_clones(const MetadataCache& cache, std::uint64_t image_id) {
  return static_cast<std::uint64_t>(std::ranges::count(
      cache.get_volumes(), image_id, [](const auto& entry) { return get_image_id(entry.second); }));
}

Future<Result<admin::v1::ListImagesResponse>> try_list_images(
    Operation& operation, const admin::v1::ListImagesRequest& request) {
  MetadataCache& cache = operation.context.cache;
  const Status status = co_await cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  std::map<std::uint64_t, std::uint64_t> clone_counts;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    ++clone_counts[get_image_id(volume)];
  }
  admin::v1::ListImagesResponse response;
  const auto& images = cache.get_image_table().get_images();
  for (auto entry = images.upper_bound(request.page_token()); entry != images.end(); ++entry) {
    if (response.images_size() == kPageSize) {
      response.set_next_page_token(response.images().rbegin()->name());
      break;
    }
    *response.add_images() =
        describe_image(entry->second, clone_counts[entry->second.image().id()]);
  }
  co_return std::move(response);
}

Future<Result<admin::v1::DeleteImageResponse>> try_delete_image(
    Operation& operation, const admin::v1::DeleteImageRequest& request) {
  ManagerContext& context = operation.context;
  const Result<proto::ImageRecord> record = co_await read_image(context, request.name());
  CO_RETURN_IF_ERROR(record);
  const std::uint64_t request_id = record->request_id();
  if (operation.binding && operation.binding->has_image_request_id()) {
    operation.image_request_id = operation.binding->image_request_id();
  }
  const bool is_bound_image =
      operation.image_request_id ? *operation.image_request_id == request_id : !operation.binding;
  if (record->revision() != 0 && is_bound_image) {
    operation.image_request_id = request_id;
    const Result<Revision> revision = co_await delete_image_record(operation, *record);
    CO_RETURN_IF_ERROR(revision);
  }
  admin::v1::DeleteImageResponse response;
  response.set_was_present(operation.image_request_id.has_value());
  if (!response.was_present()) {
    const Status status = co_await validate_absence(context, make_image_key(request.name()));
    CO_RETURN_IF_ERROR(status);
  }
  co_return std::move(response);
}

}  // namespace twinblk
