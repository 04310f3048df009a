#pragma once

// Finding, listing and deleting images.

#include <cstdint>
#include <string>

#include "manager/operation.h"
#include "proto/admin.pb.h"
#include "proto/image.pb.h"

namespace twinblk {

// A linearizable read. A name that does not exist gives an empty record with revision zero. Fails
// with kTimeout, so that the command waits, until the conversion has adopted a released image.
Future<Result<proto::ImageRecord>> read_image(ManagerContext& context, std::string name);
// Fails with kConflict if the record has changed.
Future<Result<Revision>> delete_image_record(Operation& operation,
                                             const proto::ImageRecord& record);

admin::v1::Image describe_image(const proto::ImageRecord& record, std::uint64_t clone_count);
std::uint64_t count_clones(const MetadataCache& cache, std::uint64_t image_id);

Future<Result<admin::v1::ListImagesResponse>> try_list_images(
    Operation& operation, const admin::v1::ListImagesRequest& request);
Future<Result<admin::v1::DeleteImageResponse>> try_delete_image(
    Operation& operation, const admin::v1::DeleteImageRequest& request);

}  // namespace twinblk
