#include "manager/placement/deleted_drives.h"

#include <algorithm>

namespace twinblk::stripe {
namespace {

// A flag is stored as the XOR of the random id and its mask. Earlier releases preserve that value
// like the id of another drive.
constexpr std::uint64_t kDrainingMask = 0x5555'5555'5555'5555;
constexpr std::uint64_t kRemovedMask = 0xaaaa'aaaa'aaaa'aaaa;
constexpr int kMaxValueCount = 3 * 64;  // 64 drives with both flags.

}  // namespace

std::optional<proto::Drive> find_deleted_drive(const proto::GroupTableHeader& header,
                                               std::uint64_t drive_id) {
  const auto has_value = [&header](std::uint64_t value) {
    return std::ranges::count(header.deleted_drive_ids(), value) > 0;
  };
  if (!has_value(drive_id)) {
    return std::nullopt;
  }
  proto::Drive drive;
  drive.set_id(drive_id);
  drive.set_is_draining(has_value(drive_id ^ kDrainingMask));
  drive.set_is_removed(has_value(drive_id ^ kRemovedMask));
  return drive;
}

void record_deleted_drive(proto::GroupTableHeader& header, const proto::Drive& drive) {
  auto& values = *header.mutable_deleted_drive_ids();
  const auto is_of_drive = [&drive](std::uint64_t value) {
    const std::uint64_t mask = value ^ drive.id();
    return mask == 0 || mask == kDrainingMask || mask == kRemovedMask;
  };
  values.erase(std::remove_if(values.begin(), values.end(), is_of_drive), values.end());
  values.Add(drive.id());
  if (drive.is_draining()) {
    values.Add(drive.id() ^ kDrainingMask);
  }
  if (drive.is_removed()) {
    values.Add(drive.id() ^ kRemovedMask);
  }
  values.erase(values.begin(), values.begin() + std::max(values.size() - kMaxValueCount, 0));
}

}  // namespace twinblk::stripe
