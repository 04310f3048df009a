#pragma once

#include <type_traits>

#include "proto/admin.pb.h"

namespace twinblk {

// The request of a command that changes the metadata.
template <typename Request>
concept BindableRequest = requires(const Request& request) { request.binding(); };

// Names the objects that `request` acts on.
template <BindableRequest Request>
admin::v1::BindCommandRequest make_binding_request(const Request& request) {
  admin::v1::BindCommandRequest names;
  if constexpr (std::is_same_v<Request, admin::v1::CreateImageRequest>) {
    names.set_image_name(request.name());
    names.set_volume_name(request.volume_name());
  } else if constexpr (std::is_same_v<Request, admin::v1::DeleteImageRequest>) {
    names.set_image_name(request.name());
  } else if constexpr (std::is_same_v<Request, admin::v1::SetSnapshotScheduleRequest>) {
    const std::string& name = request.schedule().name();
    names.set_volume_name(name.substr(0, name.find('@')));
  } else if constexpr (std::is_same_v<Request, admin::v1::DeleteSnapshotScheduleRequest>) {
    names.set_volume_name(request.name().substr(0, request.name().find('@')));
  } else if constexpr (std::is_same_v<Request, admin::v1::DeleteSnapshotRequest>) {
    names.set_snapshot_name(request.name());
  } else if constexpr (std::is_same_v<Request, admin::v1::AttachSnapshotRequest> ||
                       std::is_same_v<Request, admin::v1::DetachSnapshotRequest>) {
    names.set_snapshot_name(request.name());
    names.set_node_name(request.host());
  } else if constexpr (std::is_same_v<Request, admin::v1::DrainNodeRequest> ||
                       std::is_same_v<Request, admin::v1::UndrainNodeRequest> ||
                       std::is_same_v<Request, admin::v1::RemoveNodeRequest>) {
    names.set_node_name(request.name());
  } else if constexpr (!std::is_same_v<Request, admin::v1::AbandonStorageRequest> &&
                       !std::is_same_v<Request, admin::v1::UpdateRevocationRequest> &&
                       !std::is_same_v<Request, admin::v1::CreateSnapshotsRequest>) {
    names.set_volume_name(request.name());
  }
  return names;
}

}  // namespace twinblk
