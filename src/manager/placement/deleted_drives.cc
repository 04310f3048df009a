#include "manager/placement/deleted_drives.h"

#include <algorithm>

namespace twinblk::stripe {
namespace {

constexpr int kMaxDriveCount = 64;

// Removes `drive_id` from `ids`, and appends it if `is_listed`. A full list drops its oldest id.
void update_list(google::protobuf::RepeatedField<std::uint64_t>& ids, std::uint64_t drive_id,
                 bool is_listed) {
  ids.erase(std::remove(ids.begin(), ids.end(), drive_id), ids.end());
  if (is_listed) {
    ids.Add(drive_id);
  }
  ids.erase(ids.begin(), ids.begin() + std::max(ids.size() - kMaxDriveCount, 0));
}

}  // namespace

std::optional<proto::Drive> find_deleted_drive(const proto::GroupTableHeader& header,
                                               std::uint64_t drive_id) {
  if (std::ranges::count(header.deleted_drive_ids(), drive_id) == 0) {
    return std::nullopt;
  }
  proto::Drive drive;
  drive.set_id(drive_id);
  drive.set_is_draining(std::ranges::count(header.deleted_draining_drive_ids(), drive_id) > 0);
  drive.set_is_removed(std::ranges::count(header.deleted_removed_drive_ids(), drive_id) > 0);
  return drive;
}

void record_deleted_drive(proto::GroupTableHeader& header, const proto::Drive& drive) {
  update_list(*header.mutable_deleted_drive_ids(), drive.id(), /*is_listed=*/true);
  update_list(*header.mutable_deleted_draining_drive_ids(), drive.id(), drive.is_draining());
  update_list(*header.mutable_deleted_removed_drive_ids(), drive.id(), drive.is_removed());
}

}  // namespace twinblk::stripe
