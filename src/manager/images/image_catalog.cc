#include "manager/images/image_catalog.h"

#include <algorithm>
#include <map>
#include <utility>

#include "manager/command_binding.h"
#include "manager/store/image_table.h"

namespace twinblk {
namespace {

constexpr int kPageSize = 1000;

Status require_no_clone(const MetadataCache& cache, const proto::ImageReference& image) {
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    if (volume.image().id() == image.id()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "image {} is in use by clone_count={}, such as volume {}; delete its "
                        "clones first",
                        image.name(), count_clones(cache, image.id()), volume.name());
    }
  }
  for (const auto& [key, cause] : cache.get_unreadable_keys()) {
    if (key.starts_with(kVolumeKeyPrefix)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "image {} may be in use by the unreadable record with etcd key={}",
                        image.name(), key);
    }
  }
  return {};
}

}  // namespace

Future<Result<proto::ImageRecord>> read_image(ManagerContext& context, std::string name) {
  CO_RETURN_IF_ERROR(validate_name("image", name));
  co_return co_await context.records.read_record<proto::ImageRecord>(make_image_key(name));
}

Future<Result<Revision>> delete_image_record(Operation& operation, const proto::ImageRecord& record,
                                             Transaction transaction) {
  const std::string key = make_image_key(record.image().name());
  transaction.comparisons.push_back({key, record.revision()});
  transaction.mutations.push_back({key, std::nullopt});
  operation.add_fence_comparison(transaction);
  return commit_deletion(operation.context, key, record.image().id(), std::move(transaction));
}

Future<Status> set_clone_image(ManagerContext& context, std::string image_name,
                               proto::VolumeRecord& volume) {
  const Result<proto::ImageRecord> record = co_await read_image(context, image_name);
  CO_RETURN_IF_ERROR(record);
  if (record->revision() == 0) {
    co_return make_error(ErrorCode::kNotFound, "image {} does not exist; see `twinblk image list`",
                         image_name);
  }
  if (!record->is_complete()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "image {0} is incomplete; wait for `twinblk image create {0} "
                         "--from-volume {1}`, or repeat it",
                         image_name, record->source_name());
  }
  const proto::ImageReference& image = record->image();
  if (volume.size_bytes() == 0) {
    volume.set_size_bytes(image.size_bytes());
  }
  if (volume.size_bytes() < image.size_bytes()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "size_bytes={} is smaller than image {} with size_bytes={}",
                         volume.size_bytes(), image_name, image.size_bytes());
  }
  *volume.mutable_image() = image;
  co_return Status();
}

Future<Status> add_clone_condition(ManagerContext& context, proto::ImageReference image,
                                   Transaction& transaction) {
  if (image.id() == 0) {
    co_return Status();
  }
  const Result<proto::ImageRecord> record = co_await read_image(context, image.name());
  CO_RETURN_IF_ERROR(record);
  if (record->image().id() != image.id()) {
    co_return make_error(ErrorCode::kConflict, "image {} was deleted", image.name());
  }
  add_conditional_write(transaction, make_image_key(image.name()), *record);
  co_return Status();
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
      cache.get_volumes(), image_id, [](const auto& entry) { return entry.second.image().id(); }));
}

Future<Result<admin::v1::ListImagesResponse>> try_list_images(
    Operation& operation, const admin::v1::ListImagesRequest& request) {
  MetadataCache& cache = operation.context.cache;
  const Status status = co_await cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  std::map<std::uint64_t, std::uint64_t> clone_counts;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    ++clone_counts[volume.image().id()];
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

// Creating a clone rewrites the image's record. So an earlier clone is in the synchronized cache,
// and a later one fails the comparison.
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
    const Status status = co_await context.cache.synchronize();
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(require_no_clone(context.cache, record->image()));
    Transaction transaction;
    // A refusal makes every image incomplete.
    if (!record->is_complete()) {
      mark_deleted_name(context, make_image_key(request.name()), transaction);
    }
    const Result<Revision> revision =
        co_await delete_image_record(operation, *record, std::move(transaction));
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
